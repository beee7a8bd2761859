#include "session/statement_attempt.h"

#include <algorithm>
#include <string>
#include <utility>

#include "session/session.h"

namespace holdfast {
namespace {

std::vector<SavepointNumber> list_lock_numbers(const LockState& state, SessionId session_id) {
  std::vector<SavepointNumber> numbers;
  const SessionLocks* locks = state.find_session(session_id);
  if (locks == nullptr) return numbers;
  for (const auto& [number, group] : locks->transaction_locks) numbers.push_back(number);
  if (locks->waiter) {
    const SavepointNumber number = locks->waiter->request.savepoint_number;
    numbers.insert(std::ranges::lower_bound(numbers, number), number);
  }
  return numbers;
}

// The previous pin, or else the statement's snapshot, has retained the new sequence so far.
void store_index_build(Session& session) {
  const std::optional<sql::StagedIndexBuild>& build = session.distribution->index_build;
  if (build == session.routing->index_build) return;
  session.routing.edit().index_build = build;
  if (build) {
    session.index_build_pin = session.handle->get_link().pin_snapshot(build->indexed_sequence);
  } else {
    session.index_build_pin.reset();
  }
}

}  // namespace

void StatementAttempt::resume_attempt(absl::FunctionRef<bool()> has_stored_outcome) {
  bool is_waiting = false;
  bool is_committing = false;
  std::size_t restarted_write_size = 0;
  std::string effect_log;
  session_.handle->call_write_thread([&](Interrupts&) {
    TransactionManager& manager = session_.handle->get_link().get_manager();
    is_waiting = manager.locks.get_state().find_waiter(session_.id) != nullptr;
    inherited_lock_numbers_ = list_lock_numbers(manager.locks.get_state(), session_.id);
    if (const MirroredAttempt* attempt = manager.attempts.find_attempt(session_.id)) {
      inherited_snapshot_sequence_ = attempt->snapshot_sequence;
      effect_log = attempt->effect_log;
      session_.handle->get_snapshot_log().start_replay(*attempt);
    }
    is_committing = has_stored_outcome();
    if (is_committing) return;
    const WriteId first_write_id = session_.progress->first_write_id;
    manager.versions.reserve_writes(session_.id, first_write_id);
    restarted_write_size =
        manager.versions.get_table().sum_reserved_size(session_.id, first_write_id);
  });
  is_resumed_ = true;
  if (!is_committing) session_.handle->start_lock_claims();
  session_.progress.edit().restarted_write_size = restarted_write_size;
  if (!is_committing) account_for_takeover(is_waiting);
  get_effects().start_replay(std::move(effect_log));
}

void StatementAttempt::finish_attempt() {
  if (session_.distribution) store_index_build(session_);
  if (effects_) effects_->store_lock_counts();
  if (session_.counters->savepoint_count < last_group_serial_)
    session_.counters.edit().savepoint_count = last_group_serial_;
  // An earlier attempt may have taken locks that this one has not.
  if (is_resumed_) release_uncounted_advisory_locks();
  // It may also hold locks under the numbers of subtransactions that this one has not started. No
  // later savepoint may release those.
  constexpr std::uint64_t kMaxSubtransactionCount = std::uint64_t{1} << 44;
  if (is_resumed_) session_.counters.edit().savepoint_count += kMaxSubtransactionCount;
  const bool keeps_reservations = session_.transaction->keeps_every_lock();
  session_.handle->finish_step(keeps_reservations);
  discard_attempt();
  if (!session_.transaction->snapshot_sequence) session_.snapshot_pin.reset();

  RequestProgress& progress = session_.progress.edit();
  progress.first_write_id = session_.handle->get_next_write_id();
  progress.stall_count = 0;
  const std::uint64_t restarted_write_size = std::exchange(progress.restarted_write_size, 0);
  if (restarted_write_size > 0 && keeps_reservations)
    session_.transaction.edit().restarted_write_size += restarted_write_size;
}

void StatementAttempt::discard_attempt() {
  is_resumed_ = false;
  last_group_serial_ = 0;
  inherited_snapshot_sequence_.reset();
  inherited_lock_numbers_ = std::vector<SavepointNumber>();
  effects_.reset();
}

bool StatementAttempt::has_inherited_locks(SavepointNumber first_number,
                                           SavepointNumber end_number) const {
  const auto number = std::ranges::lower_bound(inherited_lock_numbers_, first_number);
  return number != inherited_lock_numbers_.end() && *number < end_number;
}

void StatementAttempt::release_uncounted_advisory_locks() {
  session_.handle->post_effect([held_locks = session_.advisory_lock_counts.get_sorted_keys()](
                                   TransactionManager& manager, SessionId session_id) {
    manager.locks.release_advisory_locks_if(session_id, [&](const LockRequest& lock) {
      return !std::ranges::binary_search(held_locks, AdvisoryLock(lock.target.begin, lock.mode));
    });
  });
}

AttemptEffects& StatementAttempt::get_effects() {
  if (!effects_) effects_ = std::make_unique<AttemptEffects>(session_);
  return *effects_;
}

CommitSequence StatementAttempt::get_outer_sequence(const SnapshotReader& reader) const {
  return session_.handle->get_snapshot_log().find_outer_sequence().value_or(
      reader.get_snapshot_sequence());
}

void StatementAttempt::mirror_snapshot(DataAccess& access) {
  // The first attempt's snapshot stays mirrored, so that each restart knows if it has another one.
  const CommitSequence sequence = get_outer_sequence(access.get_reader());
  if (inherited_snapshot_sequence_ || session_.transaction->snapshot_sequence ||
      sequence == CommitSequence{})
    return;
  if (WriteList* list = access.find_write_list()) {
    list->edit_header().mirrored_snapshot = sequence;
  } else if (access.is_on_write_thread()) {  // Otherwise the plan locks no row.
    access.assert_write_thread();
    access.get_manager().attempts.set_snapshot(session_.id, sequence);
  }
}

void StatementAttempt::check_snapshot_restored(const SnapshotReader& reader) const {
  if (!session_.handle->get_snapshot_log().has_lost_snapshot() &&
      (!inherited_snapshot_sequence_ || inherited_snapshot_sequence_ == get_outer_sequence(reader)))
    return;
  throw SqlException({.sqlstate = sqlstate::kSerializationFailure,
                      .message = "could not restart a statement that releases advisory locks",
                      .detail = "Its snapshot from before a takeover has expired or predates a "
                                "schema change, or its routine has taken another path. Locks that "
                                "it has released stay released."});
}

std::size_t StatementAttempt::get_restarted_write_size() const {
  return session_.transaction->restarted_write_size + session_.progress->restarted_write_size;
}

TimePoint StatementAttempt::get_time() const {
  return session_.handle->get_link().get_scheduler().get_loop().get_time();
}

void StatementAttempt::start_timeout() {
  session_.progress.edit().timeout_start_offset = get_time() - session_.request_start_time;
}

TimePoint StatementAttempt::get_timeout_start_time() const {
  return session_.request_start_time + session_.progress->timeout_start_offset;
}

void StatementAttempt::account_for_resend(Duration age) {
  session_.progress.edit().delay_end_offset =
      get_time() - session_.request_start_time + std::min<Duration>(age, std::chrono::hours(1));
}

void StatementAttempt::account_for_takeover(bool is_waiting) {
  // The session's latest record may be much older than the takeover.
  constexpr Duration kMaxTakeoverTime = std::chrono::milliseconds(500);
  RequestProgress& progress = session_.progress.edit();
  // A commit that is still in its deferred checks has not begun to wait for a standby.
  // Until its held cursors are materialized, the offset is that of statement_timeout.
  if (progress.phase == Phase::kCommit && session_.find_unmaterialized_cursor({}) == nullptr)
    start_timeout();
  if (is_waiting) {
    progress.delay_end_offset = {};
  } else {
    const TimePoint now = get_time();
    const Duration delay = std::min(now - session_.last_record_time, kMaxTakeoverTime);
    progress.delay_end_offset =
        std::max(progress.delay_end_offset + delay, now - session_.request_start_time) + delay;
  }
}

TimePoint StatementAttempt::get_commit_wait_start_time() const {
  const RequestProgress& progress = *session_.progress;
  return get_timeout_start_time() -
         std::max<Duration>(progress.delay_end_offset - progress.timeout_start_offset, {});
}

}  // namespace holdfast
