#include "session/attempt_effects.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "common/overloaded.h"
#include "session/session.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxUnmirroredLogSize = std::size_t{32} << 10;

template <typename... Calls>
bool is_call_of(const EffectCall& call) {
  return (std::holds_alternative<Calls>(call) || ...);
}

}  // namespace

void AttemptEffects::start_replay(std::string log_bytes) {
  for (EffectLog log(log_bytes); !log.is_at_end();) {
    const Effect& effect = log.read_effect();
    const EffectResult result = effect.result;
    std::visit(Overloaded{
                   [&](const UnlockCall& call) { ++unreplayed_unlock_counts_[call.lock]; },
                   [&](const SetvalCall& call) {
                     if (result.flag)
                       last_setvals_[call.counter_id] = {result.number, call.position};
                   },
                   [&](const SignalCall& call) {
                     if (result.flag) unrepeated_signals_[call] = result;
                   },
                   [](const auto&) {},
               },
               effect.call);
    session_.handle->get_link().get_scheduler().yield_if_due();
  }
  mirrored_size_ = log_bytes.size();
  is_mirrored_ = !log_bytes.empty();
  log_ = EffectLog(std::move(log_bytes));
  report_released_locks();

  std::vector<AdvisoryLock> held_locks = session_.advisory_lock_counts.get_sorted_keys();
  std::erase_if(held_locks,
                [&](const AdvisoryLock& lock) { return changed_lock_counts_.contains(lock); });
  for (const auto& [lock, count] : changed_lock_counts_) {
    if (count > 0) held_locks.push_back(lock);
  }
  if (held_locks.empty()) return;
  session_.handle->call_write_thread([&](Interrupts&) {
    for (const AdvisoryLock& lock : held_locks)
      detect_earlier_release(session_.handle->get_link().get_manager(), lock);
  });
}

std::optional<UndoneEffects> AttemptEffects::make_undone_effects(
    std::optional<UndoneEffects> earlier) const {
  if (!is_mirrored_ && changed_lock_counts_.empty()) return earlier;
  UndoneEffects effects = std::move(earlier).value_or(UndoneEffects{});
  effects.log = log_.get_bytes();
  for (const auto& [lock, changed_count] : changed_lock_counts_) {
    const std::uint64_t* count = session_.advisory_lock_counts.find(lock);
    effects.initial_lock_counts.try_emplace(lock, count == nullptr ? 0 : *count);
  }
  return effects;
}

void AttemptEffects::replay_undone_effects(const UndoneEffects& effects) {
  const bool has_later_log = mirrored_size_ > 0;
  unreplayed_unlock_counts_.clear();
  released_locks_.clear();
  has_undone_attempt_ = true;
  changed_lock_counts_ = effects.initial_lock_counts;
  start_replay(has_later_log ? log_.get_bytes() : effects.log);
  if (!has_later_log) mirrored_size_ = 0;
}

EffectResult AttemptEffects::run_effect(DataAccess& access, const EffectCall& call,
                                        absl::FunctionRef<EffectResult()> perform) {
  while (!log_.is_at_end() && log_.peek_effect().is_abandoned) log_.read_effect();
  if (!log_.is_at_end() && log_.peek_effect().call == call) return log_.read_effect().result;

  handle_divergence(&call);
  // An unlock is never refused, because it frees more memory than it logs.
  if (mirrored_size_ > kMaxUnmirroredLogSize && !is_call_of<UnlockCall>(call))
    access.get_quota().account_for_record(sizeof(EffectResult));
  const EffectResult result = perform();
  append_effect({call, result});
  is_mirrored_ |= is_call_of<UnlockCall, SetvalCall, SignalCall, RestorePointCall>(call) ||
                  log_.get_bytes().size() > kMaxUnmirroredLogSize;
  if (is_mirrored_) {
    access.get_manager().attempts.set_effect_log(
        session_.id, log_.get_bytes(), std::exchange(mirrored_size_, log_.get_bytes().size()));
  }
  return result;
}

// The rest of the log is replaced by what later attempts must still know of it. The locks that it
// has released need no entry, because the lock table shows them.
void AttemptEffects::handle_divergence(const EffectCall* next_call) {
  const bool is_at_end = next_call == nullptr;
  // The lock may be what keeps other sessions from using a sequence meanwhile.
  if (!released_locks_.empty() &&
      (is_at_end || is_call_of<SequenceReadCall, SetvalCall>(*next_call))) {
    throw SqlException(
        {.sqlstate = sqlstate::kSerializationFailure,
         .message = "could not restart a statement that has released advisory locks",
         .detail = fmt::format(
             "Before a takeover it released {} locks that it would now need. They stay released.",
             released_locks_.size())});
  }
  const auto* signal = std::get_if<SignalCall>(next_call);
  if (!unrepeated_signals_.empty() &&
      (is_at_end || (signal != nullptr && !unrepeated_signals_.contains(*signal)))) {
    throw SqlException(
        {.sqlstate = sqlstate::kSerializationFailure,
         .message = "could not restart a statement that has cancelled or terminated sessions",
         .detail = fmt::format("Before a takeover it sent {} signals that it would now omit. No "
                               "further signal was sent.",
                               unrepeated_signals_.size()),
         .hint = "Check pg_stat_activity before repeating the statement."});
  }
  if (is_at_end || log_.is_at_end()) return;

  unreplayed_unlock_counts_.clear();
  report_released_locks();
  for (const auto& [counter_id, setval] : last_setvals_) {
    append_effect({.call = SetvalCall{counter_id, setval.position},
                   .result = {setval.call_number, true},
                   .is_abandoned = true});
  }
  for (const auto& [call, result] : unrepeated_signals_)
    append_effect({.call = call, .result = result, .is_abandoned = true});
}

void AttemptEffects::append_effect(Effect effect) {
  mirrored_size_ = std::min(mirrored_size_, log_.append_effect(std::move(effect)));
}

sql::SequencePosition AttemptEffects::read_sequence(
    DataAccess& access, SequenceReadCall call, absl::FunctionRef<sql::SequencePosition()> read) {
  const EffectResult result = run_effect(access, call, [&] {
    const sql::SequencePosition position = read();
    return EffectResult{position.value, position.is_called};
  });
  return {result.number, result.flag};
}

void AttemptEffects::set_sequence(DataAccess& access, SetvalCall call,
                                  absl::FunctionRef<sql::SequencePosition()> read,
                                  sql::SequenceSetter set) {
  const std::int64_t call_number = ++setval_counts_[call.counter_id];
  run_effect(access, call, [&] {
    LastSetval& last = last_setvals_[call.counter_id];
    // If the counter is where an earlier attempt left it, all calls can run again. Otherwise a
    // repeated one must not take it back over the values that were returned meanwhile.
    const bool may_move_back = call_number > last.call_number || read() == last.position;
    if (call_number != last.call_number || call.position != last.position) set(may_move_back);
    if (may_move_back) last = {call_number, call.position};
    return EffectResult{call_number, may_move_back};
  });
}

Lsn AttemptEffects::create_restore_point(DataAccess& access, std::string_view name) {
  VersionStore& versions = access.get_manager().versions;
  const EffectResult result = run_effect(access, RestorePointCall{std::string(name)}, [&] {
    const Lsn lsn = versions.get_sealed_lsn();
    versions.append_annotation({.kind = AnnotationKind::kRestorePoint, .bytes = name});
    return EffectResult{static_cast<std::int64_t>(lsn)};
  });
  return static_cast<Lsn>(result.number);
}

std::optional<SequenceNumber> AttemptEffects::address_signal(
    DataAccess& access, SignalCall call,
    absl::FunctionRef<std::optional<SequenceNumber>()> find_target) {
  const EffectResult result = run_effect(access, call, [&] {
    if (const auto signal = unrepeated_signals_.find(call); signal != unrepeated_signals_.end())
      return signal->second;
    const std::optional<SequenceNumber> number = find_target();
    return number ? EffectResult{static_cast<std::int64_t>(*number), true} : EffectResult{};
  });
  unrepeated_signals_.erase(call);
  return result.flag ? std::optional(static_cast<SequenceNumber>(result.number)) : std::nullopt;
}

bool AttemptEffects::acquire_advisory_lock(DataAccess& access, const AdvisoryLock& lock,
                                           WaitPolicy policy) {
  session_.check_new_object(
      session_.advisory_lock_counts.get_slots().size() + changed_lock_counts_.size(),
      "advisory locks");
  const EffectResult result = run_effect(access, LockCall{lock}, [&] {
    return EffectResult{.flag =
                            access.get_locks().lock_key(kAdvisoryLockSpace, lock.first, lock.second,
                                                        policy, LockScope::kSession)};
  });
  if (!result.flag) return false;
  session_.handle->get_snapshot_log().add_session_lock(lock.first, lock.second);
  ++edit_lock_count(lock);
  released_locks_.erase(lock);
  detect_earlier_release(access.get_manager(), lock);
  return true;
}

bool AttemptEffects::release_advisory_lock(DataAccess& access, const AdvisoryLock& lock) {
  std::uint64_t& count = edit_lock_count(lock);
  const bool was_held = count > 0;
  if (was_held && --count == 0) run_unlock(access, lock);
  // A statement can name any number of keys that its session does not hold.
  if (count == 0 && session_.advisory_lock_counts.find(lock) == nullptr)
    changed_lock_counts_.erase(lock);
  return was_held;
}

// The session may also hold locks that an earlier attempt took after this call. Those stay.
void AttemptEffects::release_all_advisory_locks(DataAccess& access) {
  for (const auto& [lock, slot] : session_.advisory_lock_counts.get_slots())
    changed_lock_counts_.try_emplace(lock, slot.value);
  for (auto& [lock, count] : changed_lock_counts_) {
    if (std::exchange(count, 0) > 0) run_unlock(access, lock);
  }
}

void AttemptEffects::run_unlock(DataAccess& access, const AdvisoryLock& lock) {
  SnapshotLog& snapshots = session_.handle->get_snapshot_log();
  run_effect(access, UnlockCall{lock}, [&]() HOLDFAST_ON_WRITE_THREAD {
    session_.attempt.mirror_snapshot(access);
    snapshots.end_replay();
    snapshots.mirror_entries(access.get_manager().attempts, session_.id);
    access.get_manager().locks.release_advisory_lock(session_.id, lock.first, lock.second);
    return EffectResult{};
  });
  released_locks_.erase(lock);
  const auto count = unreplayed_unlock_counts_.find(lock);
  if (count != unreplayed_unlock_counts_.end() && --count->second == 0)
    unreplayed_unlock_counts_.erase(count);
  snapshots.add_session_lock(lock.first, lock.second);
  report_released_locks();
}

void AttemptEffects::detect_earlier_release(const TransactionManager& manager,
                                            const AdvisoryLock& lock) {
  const LockRequest request{kAdvisoryLockSpace, lock.second, LockScope::kSession,
                            LockTarget::make_key(lock.first)};
  if (unreplayed_unlock_counts_.contains(lock) ||
      !manager.locks.get_state().is_held(session_.id, request))
    released_locks_.insert(lock);
  report_released_locks();
}

void AttemptEffects::report_released_locks() {
  session_.handle->get_snapshot_log().set_needs_replay(!unreplayed_unlock_counts_.empty() ||
                                                       !released_locks_.empty());
}

std::uint64_t& AttemptEffects::edit_lock_count(const AdvisoryLock& lock) {
  const std::uint64_t* count = session_.advisory_lock_counts.find(lock);
  return changed_lock_counts_.try_emplace(lock, count == nullptr ? 0 : *count).first->second;
}

void AttemptEffects::store_lock_counts() {
  for (const AdvisoryLock& lock : released_locks_) changed_lock_counts_[lock] = 0;
  for (const auto& [lock, count] : changed_lock_counts_) {
    if (count == 0) {
      session_.advisory_lock_counts.erase(lock);
    } else {
      session_.advisory_lock_counts.edit(lock) = count;
    }
  }
  // That attempt may have taken locks that this one has not.
  if (has_undone_attempt_) session_.attempt.release_uncounted_advisory_locks();
}

}  // namespace holdfast
