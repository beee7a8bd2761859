#include "txn/lock_table.h"

#include <algorithm>

#include "common/check.h"
#include "common/sql_error.h"
#include "txn/provisional_lock.h"
#include "txn/shard_lock.h"
#include "txn/system_trees.h"
#include "txn/table_lock_key.h"
#include "txn/wait_search.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxImmediateDependentCount = 32;
constexpr std::size_t kMaxImmediateCycleCount = 8;

bool is_same_key(const LockRequest& left, const LockRequest& right) {
  return left.space == right.space && left.target == right.target;
}

}  // namespace

LockTable::LockTable(Scheduler& scheduler)
    : state_(scheduler),
      waiter_deferred_(scheduler),
      cleanup_awaited_(scheduler),
      detector_(scheduler, state_, [this](WaitPath cycle) { break_cycle(std::move(cycle)); }),
      deferral_task_(
          scheduler.start_task([this, &scheduler] { reconsider_deferred_waiters(scheduler); })),
      cleanup_task_(
          scheduler.start_task([this, &scheduler] { defer_waiters_after_cleanups(scheduler); })) {}

LockResult LockTable::acquire_lock(SessionId session_id, const LockRequest& request,
                                   WaitPolicy policy, Signal& grant_signal,
                                   std::optional<Ticket> earlier_ticket) {
  if (state_.is_held(session_id, request)) return LockResult::kGranted;

  if (!is_queued(session_id, request)) {
    if (!is_contended(session_id, request)) {
      emit_record({session_id, GrantRecord{request}});
      return LockResult::kGranted;
    }
    if (policy == WaitPolicy::kNoWait && !can_pass_queue(session_id, request)) {
      return LockResult::kUnavailable;
    }
    enqueue_request(session_id, request, earlier_ticket.value_or(state_.get_next_ticket()));
  } else if (policy == WaitPolicy::kNoWait && find_blocker(*state_.find_waiter(session_id))) {
    // The restarted statement will wait for this lock later, and keeps its ticket until then.
    return LockResult::kUnavailable;
  }
  activate_waiter(session_id, policy, grant_signal);
  if (state_.find_waiter(session_id) == nullptr) return LockResult::kGranted;
  if (policy == WaitPolicy::kWait) return LockResult::kQueued;
  cancel_wait(session_id);
  return LockResult::kUnavailable;
}

bool LockTable::is_queued(SessionId session_id, const LockRequest& request) const {
  const Waiter* waiter = state_.find_waiter(session_id);
  return waiter != nullptr && waiter->request == request;
}

bool LockTable::has_conflicting_holder(SessionId session_id, const LockRequest& request) const {
  return state_.find_conflicting_holders(session_id, request, [](SessionId) { return true; });
}

bool LockTable::is_contended(SessionId session_id, const LockRequest& request) const {
  if (request.space == kTableLockSpace && request.mode <= LockMode::kRowExclusive &&
      !state_.has_strong_table_request())
    return false;
  return has_conflicting_holder(session_id, request) ||
         state_.has_conflicting_waiter(session_id, request);
}

bool LockTable::can_pass_queue(SessionId session_id, const LockRequest& request) const {
  const SessionLocks* locks = state_.find_session(session_id);
  return locks != nullptr && !locks->waiter && !has_conflicting_holder(session_id, request) &&
         may_be_awaited(state_, session_id);
}

void LockTable::enqueue_request(SessionId session_id, const LockRequest& request,
                                Ticket new_ticket) {
  const Waiter* inherited_waiter = state_.find_waiter(session_id);
  if (inherited_waiter == nullptr) {
    emit_record({session_id, EnqueueRecord{request, new_ticket}});
    return;
  }
  // A repeated statement may need another mode for the key that it queued for.
  const Ticket ticket =
      is_same_key(inherited_waiter->request, request) ? inherited_waiter->ticket : new_ticket;
  emit_removal({session_id, EnqueueRecord{request, ticket}});
}

void LockTable::activate_waiter(SessionId session_id, WaitPolicy policy, Signal& grant_signal) {
  Waiter* waiter = state_.find_waiter(session_id);
  const auto is_waiting = [&] { return (waiter = state_.find_waiter(session_id)) != nullptr; };
  waiter->grant_signal = &grant_signal;
  reconsider_waiter(*waiter);
  if (is_waiting()) release_unrelated_turn(session_id);
  if (!is_waiting() || waiter->is_cycle_free) return;

  if (!resolve_cycles(session_id) && policy == WaitPolicy::kWait) {
    detector_.request_search(*waiter);
    grant_signal.wait_until(
        [&] { return !is_waiting() || waiter->search_state == SearchState::kNone; });
  }
  if (!is_waiting()) return;
  if (!waiter->deadlock.empty()) {
    const std::vector<DeadlockEdge> edges = copy_deadlock_edges(state_, waiter->deadlock);
    cancel_wait(session_id);
    SqlError error = make_deadlock_error(edges, find_relation_);
    throw SqlException(std::move(error));
  }
  if (policy == WaitPolicy::kWait) {
    emit_record({session_id, EnqueueRecord{waiter->request, waiter->ticket, waiter->may_pass_queue,
                                           /*is_cycle_free=*/true}});
  }
}

void LockTable::release_unrelated_turn(SessionId session_id) {
  const SessionLocks& locks = *state_.find_session(session_id);
  // The holder of a turn waits for the key's writer in kTransactionLockSpace.
  if (locks.waiter && locks.turn_request && locks.waiter->request.space != kTransactionLockSpace &&
      !is_same_key(decode_value<LockRequest>(*locks.turn_request), locks.waiter->request)) {
    release_turn(session_id);
  }
}

void LockTable::reserve_queue_position(SessionId session_id, const LockRequest& request) {
  if (state_.find_waiter(session_id) == nullptr)
    enqueue_request(session_id, request, state_.get_next_ticket());
}

bool LockTable::grant_implicit_lock(SessionId writer_id, const LockRequest& request) {
  if (state_.is_held(writer_id, request)) return true;
  if (has_conflicting_holder(writer_id, request) || may_close_cycle(writer_id, request))
    return false;
  emit_record({writer_id, GrantRecord{request}});
  return true;
}

bool LockTable::may_close_cycle(SessionId writer_id, const LockRequest& request) const {
  const auto is_affected = [&](const Waiter& waiter) {
    return waiter.has_started_search() && waiter.request.conflicts_with(request);
  };
  if (state_.find_waiter(writer_id) == nullptr ||
      !state_.find_conflicting_waiters(writer_id, request, {}, [&](SessionId waiter_id) {
        return is_affected(*state_.find_waiter(waiter_id));
      })) {
    return false;
  }
  const WaitSearchResult result =
      find_wait_path(state_, writer_id, EdgeKinds::kHoldersAndQueueOrder, is_affected);
  return !result.is_complete || !result.path.empty();
}

std::optional<SessionId> LockTable::find_blocker(const Waiter& waiter) const {
  // Attaching to a near predecessor makes a queue a chain, so a release reconsiders few waiters.
  std::optional<SessionId> blocker_id;
  if (!waiter.may_pass_queue) blocker_id = state_.find_predecessor(waiter);
  if (!blocker_id) {
    state_.find_conflicting_holders(waiter.session_id, waiter.request, [&](SessionId holder_id) {
      blocker_id = holder_id;
      return true;
    });
  }
  return blocker_id;
}

void LockTable::reconsider_waiter(Waiter& waiter) {
  const SessionId session_id = waiter.session_id;
  waiter.unlink();
  const std::optional<SessionId> blocker_id = find_blocker(waiter);
  if (!blocker_id) {
    // Dependents stay attached: what conflicted with the request conflicts with the lock.
    emit_record({session_id, GrantRecord{waiter.request}});
  } else if (SessionLocks& blocker = *state_.find_session(*blocker_id);
             waiter.request.space != kTransactionLockSpace ||
             waiter.ticket >= blocker.wake_ticket) {
    blocker.dependents.push_back(waiter);
    return;
  }
  // No request queues behind one that wake_waiters() has ended, because all of those are shared.
  waiter.grant_signal->notify_all();
  emit_record({session_id, DequeueRecord{}});
}

void LockTable::reconsider_dependent(Waiter& waiter) {
  if (!state_.is_search_slow(waiter.session_id, waiter.request)) {
    reconsider_waiter(waiter);
    return;
  }
  waiter.unlink();
  cleanup_waiters_.push_back(waiter);
  cleanup_awaited_.notify_all();
}

void LockTable::reconsider_dependents(WaiterList& dependents) {
  absl::InlinedVector<Waiter*, kMaxImmediateDependentCount> waiters;
  for (; !dependents.empty() && waiters.size() < kMaxImmediateDependentCount;
       dependents.pop_front()) {
    waiters.push_back(&dependents.front());
  }
  defer_waiters(dependents);
  std::ranges::sort(waiters, {}, &Waiter::ticket);
  for (Waiter* waiter : waiters) reconsider_dependent(*waiter);
}

void LockTable::defer_waiters(WaiterList& waiters) {
  if (waiters.empty()) return;
  deferred_waiters_.splice(deferred_waiters_.end(), waiters);
  waiter_deferred_.notify_all();
}

void LockTable::reconsider_deferred_waiters(Scheduler& scheduler) {
  while (true) {
    waiter_deferred_.wait_until([this] { return !deferred_waiters_.empty(); });
    reconsider_dependent(deferred_waiters_.front());
    scheduler.yield_if_due();
  }
}

void LockTable::defer_waiters_after_cleanups(Scheduler& scheduler) {
  while (true) {
    cleanup_awaited_.wait_until([this] { return !cleanup_waiters_.empty(); });
    state_.wait_for_cleanup([&](Duration duration) { scheduler.sleep_for(duration); });
    defer_waiters(cleanup_waiters_);
  }
}

bool LockTable::resolve_cycles(SessionId session_id) {
  if (!may_be_awaited(state_, session_id)) return true;
  const auto find_cycle = [&](EdgeKinds kinds) {
    return find_wait_path(state_, session_id, kinds,
                          [&](const Waiter& waiter) { return waiter.session_id == session_id; });
  };
  for (std::size_t cycle_count = 0; cycle_count < kMaxImmediateCycleCount; ++cycle_count) {
    WaitSearchResult cycle = find_cycle(EdgeKinds::kHoldersAndQueueOrder);
    if (cycle.path.empty()) return cycle.is_complete;
    // If this request has to fail anyway, nobody needs to pass a queue.
    WaitSearchResult deadlock = find_cycle(EdgeKinds::kHoldersOnly);
    break_cycle(std::move(deadlock.path.empty() ? cycle.path : deadlock.path));
    const Waiter* waiter = state_.find_waiter(session_id);
    if (waiter == nullptr || !waiter->deadlock.empty()) return true;
  }
  return false;
}

void LockTable::set_deadlock_handler(SessionId session_id, std::function<void()> release) {
  if (release) {
    deadlock_handlers_[session_id] = std::move(release);
  } else {
    deadlock_handlers_.erase(session_id);
  }
}

bool LockTable::run_deadlock_handler(const WaitPath& cycle) {
  const auto edge = std::ranges::find_if(cycle, [this](const WaitEdge& candidate) {
    return deadlock_handlers_.contains(candidate.waiter_id);
  });
  if (edge == cycle.end()) return false;
  deadlock_handlers_.extract(edge->waiter_id).mapped()();
  // A wait for a written entry ends only when its waiter is reconsidered, which may be deferred.
  for (const WaitEdge& other : cycle) {
    Waiter* waiter = state_.find_waiter(other.waiter_id);
    if (waiter != nullptr && waiter->grant_signal != nullptr) reconsider_waiter(*waiter);
  }
  return true;
}

void LockTable::break_cycle(WaitPath cycle) {
  const auto queue_edge = std::ranges::find_if(cycle, &WaitEdge::is_queue_order);
  if (queue_edge == cycle.end()) {
    if (run_deadlock_handler(cycle)) return;
    const auto map_change = std::ranges::find_if(cycle, [this](const WaitEdge& edge) {
      return is_changing_shard_map(state_, edge.waiter_id);
    });
    if (map_change != cycle.end()) {
      // After a takeover, its step has yet to repeat the request, which will close the cycle again.
      if (state_.find_waiter(map_change->waiter_id)->grant_signal == nullptr)
        return cancel_wait(map_change->waiter_id);
      std::ranges::rotate(cycle, map_change);
    }
    Waiter& victim = *state_.find_waiter(cycle.front().waiter_id);
    victim.deadlock = std::move(cycle);
    victim.search_state = SearchState::kNone;
    victim.grant_signal->notify_all();
    return;
  }
  Waiter& waiter = *state_.find_waiter(queue_edge->waiter_id);
  emit_record({waiter.session_id, EnqueueRecord{waiter.request, waiter.ticket,
                                                /*may_pass_queue=*/true, waiter.is_cycle_free}});
  if (waiter.grant_signal != nullptr) reconsider_waiter(waiter);
}

void LockTable::cancel_wait(SessionId session_id) {
  if (state_.get_waiter_count() > 0 && state_.find_waiter(session_id) != nullptr) {
    emit_removal({session_id, DequeueRecord{}});
  }
}

void LockTable::release_turn(SessionId session_id) {
  const SessionLocks* locks = state_.find_session(session_id);
  if (locks == nullptr || !locks->turn_request) return;
  const std::string bytes = *locks->turn_request;
  emit_removal({session_id, ReleaseSessionLockRecord{decode_value<LockRequest>(bytes)}});
}

void LockTable::release_transaction_locks(SessionId session_id, SavepointNumber first_number,
                                          std::optional<SavepointNumber> end_number) {
  if (first_number != SavepointNumber{} && first_number != kProvisionalNumber &&
      has_provisional_lock(state_, session_id))
    return;
  const SessionLocks* locks = state_.find_session(session_id);
  if (locks != nullptr && !locks->transaction_locks.empty() &&
      locks->transaction_locks.rbegin()->first >= first_number) {
    emit_removal({session_id, ReleaseTransactionLocksRecord{first_number, end_number}});
  }
}

// A group is released as a whole, so its other locks are granted again before any waiter runs.
void LockTable::release_transaction_locks_if(
    SessionId session_id, SavepointNumber first_number, std::size_t max_lock_count,
    absl::FunctionRef<bool(const LockRequest&)> should_release) {
  const SessionLocks* locks = state_.find_session(session_id);
  if (locks == nullptr || has_provisional_lock(state_, session_id)) return;
  std::vector<std::string> kept_requests;
  std::size_t lock_count = 0;
  const LockGroups& groups = locks->transaction_locks;
  for (auto entry = groups.lower_bound(first_number); entry != groups.end(); ++entry) {
    lock_count += entry->second.lock_count;
    if (lock_count > max_lock_count) return;
    RecordLog<LockRequest>::Cursor cursor;
    while (const std::optional<LockRequest> lock =
               entry->second.group->requests.read_record(cursor)) {
      if (!should_release(*lock)) kept_requests.push_back(encode_value(*lock));
    }
  }
  if (kept_requests.size() == lock_count) return;
  apply_removal(session_id, [&] {
    emit_record({session_id, ReleaseTransactionLocksRecord{first_number}});
    for (const std::string& bytes : kept_requests)
      emit_record({session_id, GrantRecord{decode_value<LockRequest>(bytes)}});
  });
}

void LockTable::release_advisory_lock(SessionId session_id, std::string_view key, LockMode mode) {
  const LockRequest request{kAdvisoryLockSpace, mode, LockScope::kSession,
                            LockTarget::make_key(key)};
  if (state_.is_held(session_id, request)) {
    emit_removal({session_id, ReleaseSessionLockRecord{request}});
  }
}

void LockTable::release_advisory_locks_if(
    SessionId session_id, absl::FunctionRef<bool(const LockRequest&)> should_release) {
  const SessionLocks* locks = state_.find_session(session_id);
  if (locks == nullptr) return;
  for (const std::string& bytes : std::set(locks->session_requests)) {
    const auto request = decode_value<LockRequest>(bytes);
    if (request.space == kAdvisoryLockSpace && should_release(request)) {
      emit_removal({session_id, ReleaseSessionLockRecord{request}});
    }
  }
}

void LockTable::release_all_locks(SessionId session_id) {
  deadlock_handlers_.erase(session_id);
  cancel_wait(session_id);
  release_transaction_locks(session_id);
  release_turn(session_id);
  release_advisory_locks_if(session_id, [](const LockRequest&) { return true; });
}

void LockTable::wake_waiters(SessionId session_id, TreeId space) {
  HOLDFAST_CHECK(space == kTransactionLockSpace);
  if (SessionLocks* locks = state_.find_session(session_id)) {
    locks->wake_ticket = state_.get_next_ticket();
    reconsider_dependents(locks->dependents);
  }
}

std::vector<SessionId> LockTable::find_blockers(SessionId session_id) const {
  const Waiter* waiter = state_.find_waiter(session_id);
  if (waiter == nullptr) return {};
  std::vector<SessionId> blocker_ids;
  const auto add_blocker = [&](SessionId blocker_id) {
    blocker_ids.push_back(blocker_id);
    return false;
  };
  state_.find_conflicting_holders(session_id, waiter->request, add_blocker);
  if (!waiter->may_pass_queue) {
    state_.find_conflicting_waiters(session_id, waiter->request, {.end_ticket = waiter->ticket},
                                    add_blocker);
  }
  std::ranges::sort(blocker_ids);
  blocker_ids.erase(std::ranges::unique(blocker_ids).begin(), blocker_ids.end());
  return blocker_ids;
}

void LockTable::emit_record(const LockRecord& record) {
  writer_->append_record(RecordClass::kLock, record);
  state_.apply_record(record);
  if (state_.get_index_gates().empty()) [[likely]]
    return;
  const auto* grant = std::get_if<GrantRecord>(&record.change);
  if (grant == nullptr || grant->request.space != kTableLockSpace ||
      grant->request.mode < LockMode::kRowExclusive)
    return;
  for (const IndexBuildId build_id : state_.get_index_gates()) {
    if (build_id.table_id == parse_table_lock_key(grant->request.target.begin))
      mark_for_index_build(record.session_id, build_id);
  }
}

void LockTable::mark_for_index_build(SessionId session_id, IndexBuildId build_id) {
  grant_available_lock(session_id, {kIndexBuildLockSpace, kIndexMarkMode, LockScope::kTransaction,
                                    LockTarget::make_key(make_index_build_key(build_id))});
}

void LockTable::emit_removal(const LockRecord& record) {
  apply_removal(record.session_id, [&] { emit_record(record); });
}

void LockTable::apply_removal(SessionId session_id, absl::FunctionRef<void()> remove) {
  WaiterList& attached_waiters = state_.find_session(session_id)->dependents;
  if (attached_waiters.empty()) return remove();
  // The removal may destroy the session's list.
  WaiterList dependents = std::move(attached_waiters);
  remove();
  reconsider_dependents(dependents);
}

void LockTable::transfer_locks(SessionId session_id, SessionId holder_id) {
  if (state_.find_session(session_id) == nullptr) return;
  apply_removal(session_id, [&] { state_.transfer_transaction_locks(session_id, holder_id); });
}

void LockTable::release_holder_locks(SessionId holder_id) {
  if (state_.find_session(holder_id) == nullptr) return;
  apply_removal(holder_id,
                [&] { state_.apply_record({holder_id, ReleaseTransactionLocksRecord{}}); });
}

std::size_t LockTable::get_memory_size(SessionId session_id) const {
  const SessionLocks* locks = state_.find_session(session_id);
  return locks == nullptr ? 0 : locks->transaction_memory_size;
}

void LockTable::add_to_digest(SessionId session_id, Digest& digest) const {
  // A node that joined by image holds the same locks in another order, without those that a later
  // and wider lock of the same mode contains.
  std::vector<std::string> records;
  std::vector<LockRequest> requests;
  state_.produce_image(session_id, [&](LockRecord record) {
    if (auto* enqueue = std::get_if<EnqueueRecord>(&record.change)) enqueue->waited_time = {};
    const auto* grant = std::get_if<GrantRecord>(&record.change);
    if (grant != nullptr && grant->request.scope == LockScope::kTransaction) {
      requests.push_back(grant->request);
    } else {
      records.push_back(encode_value(record));
    }
  });
  std::ranges::sort(requests, [](const LockRequest& left, const LockRequest& right) {
    const auto order =
        std::tie(left.savepoint_number, left.space, left.mode, left.target.begin) <=>
        std::tie(right.savepoint_number, right.space, right.mode, right.target.begin);
    return std::is_eq(order) ? right.target.ends_before(left.target) : std::is_lt(order);
  });
  const LockRequest* widest = nullptr;
  for (const LockRequest& request : requests) {
    if (widest != nullptr && widest->savepoint_number == request.savepoint_number &&
        widest->space == request.space && widest->mode == request.mode &&
        widest->target.contains(request.target)) {
      continue;
    }
    widest = &request;
    records.push_back(encode_value(request));
  }
  digest.add_values(records);
}

}  // namespace holdfast
