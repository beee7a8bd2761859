#include "txn/lock_table.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/sql_error.h"
#include "txn/deadlock_detection.h"
#include "txn/system_trees.h"

namespace holdfast {
namespace {

SqlError make_deadlock_error(const std::vector<WaitEdge>& cycle) {
  std::string detail;
  for (std::size_t index = 0; index < cycle.size(); ++index) {
    detail += fmt::format("{}Process {} waits for a lock held by process {}.",
                          index > 0 ? "\n" : "", to_integer(cycle[index].waiter_id),
                          to_integer(cycle[(index + 1) % cycle.size()].waiter_id));
  }
  return {.sqlstate = sqlstate::kDeadlockDetected,
          .message = "deadlock detected",
          .detail = std::move(detail),
          .hint = "Retry the transaction."};
}

bool is_same_key(const LockRequest& left, const LockRequest& right) {
  return left.space == right.space && left.target == right.target;
}

}  // namespace

LockTable::LockTable(Scheduler& scheduler)
    : state_(scheduler),
      waiter_deferred_(scheduler),
      deferral_task_(
          scheduler.start_task([this, &scheduler] { reconsider_deferred_waiters(scheduler); })) {}

LockResult LockTable::acquire_lock(SessionId session_id, const LockRequest& request,
                                   WaitPolicy policy, Signal& grant_signal) {
  if (state_.is_held(session_id, request)) return LockResult::kGranted;

  if (!is_queued(session_id, request)) {
    if (!is_contended(session_id, request)) {
      emit_record({session_id, GrantRecord{request}});
      return LockResult::kGranted;
    }
    if (policy == WaitPolicy::kNoWait && !can_pass_queue(session_id, request)) {
      return LockResult::kUnavailable;
    }
    enqueue_request(session_id, request);
  }
  if (activate_waiter(session_id, grant_signal)) return LockResult::kGranted;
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
  return has_conflicting_holder(session_id, request) ||
         state_.find_conflicting_waiters(session_id, request,
                                         [](SessionId, Ticket) { return true; });
}

bool LockTable::can_pass_queue(SessionId session_id, const LockRequest& request) const {
  const SessionLocks* locks = state_.find_session(session_id);
  return locks != nullptr && !locks->waiter && !has_conflicting_holder(session_id, request);
}

void LockTable::enqueue_request(SessionId session_id, const LockRequest& request) {
  const Waiter* inherited_waiter = state_.find_waiter(session_id);
  if (inherited_waiter == nullptr) {
    emit_record({session_id, EnqueueRecord{request, state_.get_next_ticket()}});
    return;
  }
  // A repeated statement may need another mode for the key that it queued for.
  const Ticket ticket = is_same_key(inherited_waiter->request, request) ? inherited_waiter->ticket
                                                                        : state_.get_next_ticket();
  emit_removal({session_id, EnqueueRecord{request, ticket}});
}

bool LockTable::activate_waiter(SessionId session_id, Signal& grant_signal) {
  state_.find_waiter(session_id)->grant_signal = &grant_signal;
  reconsider_waiter(session_id);
  release_unrelated_turn(session_id);
  resolve_cycles(session_id);
  return state_.find_waiter(session_id) == nullptr;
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
  if (state_.find_waiter(session_id) == nullptr) enqueue_request(session_id, request);
}

bool LockTable::grant_implicit_lock(SessionId writer_id, const LockRequest& request) {
  if (state_.is_held(writer_id, request)) return true;
  const auto would_start_waiting_for_writer = [&](SessionId waiter_id, Ticket) {
    const Waiter& waiter = *state_.find_waiter(waiter_id);
    return waiter.grant_signal != nullptr &&
           !state_.find_conflicting_holders(waiter_id, waiter.request,
                                            [&](SessionId id) { return id == writer_id; });
  };
  if (has_conflicting_holder(writer_id, request) ||
      state_.find_conflicting_waiters(writer_id, request, would_start_waiting_for_writer)) {
    return false;
  }
  emit_record({writer_id, GrantRecord{request}});
  return true;
}

void LockTable::reconsider_waiter(SessionId session_id) {
  Waiter& waiter = *state_.find_waiter(session_id);
  waiter.blocker_id.reset();
  waiter.awaits_cleanup = false;
  // Attaching to the nearest predecessor makes a queue a chain, so a release wakes one waiter.
  if (!waiter.may_pass_queue) {
    Ticket nearest_ticket{};
    state_.find_conflicting_waiters(session_id, waiter.request, [&](SessionId id, Ticket ticket) {
      if (ticket < waiter.ticket && ticket > nearest_ticket) {
        nearest_ticket = ticket;
        waiter.blocker_id = id;
      }
      return false;
    });
  }
  if (!waiter.blocker_id) {
    state_.find_conflicting_holders(session_id, waiter.request, [&](SessionId holder_id) {
      waiter.blocker_id = holder_id;
      return true;
    });
  }
  if (waiter.blocker_id) {
    state_.find_session(*waiter.blocker_id)->dependent_ids.push_back(session_id);
    return;
  }

  // Dependents stay attached: what conflicted with the request conflicts with the lock.
  if (waiter.grant_signal != nullptr) waiter.grant_signal->notify_all();
  emit_record({session_id, GrantRecord{waiter.request}});
  emit_record({session_id, DequeueRecord{}});
}

void LockTable::reconsider_dependent(SessionId session_id) {
  Waiter& waiter = *state_.find_waiter(session_id);
  if (!state_.is_search_slow(session_id, waiter.request)) {
    reconsider_waiter(session_id);
    return;
  }
  waiter.blocker_id.reset();
  waiter.awaits_cleanup = true;
  deferred_waiter_ids_.push_back(session_id);
  waiter_deferred_.notify_all();
}

void LockTable::reconsider_deferred_waiters(Scheduler& scheduler) {
  while (true) {
    waiter_deferred_.wait_until([this] { return !deferred_waiter_ids_.empty(); });
    state_.wait_for_cleanup([&](Duration duration) { scheduler.sleep_for(duration); });
    for (const SessionId session_id : std::exchange(deferred_waiter_ids_, {})) {
      const Waiter* waiter = state_.find_waiter(session_id);
      if (waiter != nullptr && waiter->awaits_cleanup) reconsider_dependent(session_id);
      scheduler.yield_if_due();
    }
  }
}

void LockTable::resolve_cycles(SessionId session_id) {
  while (const Waiter* waiter = state_.find_waiter(session_id)) {
    const bool can_block_others = state_.find_session(session_id)->holds_locks() ||
                                  get_successor(waiter->ticket) != state_.get_next_ticket();
    if (!can_block_others) return;
    const auto cycle = find_wait_cycle(state_, session_id, EdgeKinds::kHoldersAndQueueOrder);
    if (!cycle) return;
    if (const auto deadlock = find_wait_cycle(state_, session_id, EdgeKinds::kHoldersOnly)) {
      cancel_wait(session_id);
      throw SqlException(make_deadlock_error(*deadlock));
    }
    const SessionId passing_id = std::ranges::find_if(*cycle, &WaitEdge::is_queue_order)->waiter_id;
    state_.find_waiter(passing_id)->may_pass_queue = true;
    reconsider_waiter(passing_id);
  }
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

void LockTable::release_transaction_locks(SessionId session_id, SavepointNumber first_number) {
  const SessionLocks* locks = state_.find_session(session_id);
  if (locks != nullptr && !locks->transaction_locks.empty() &&
      locks->transaction_locks.rbegin()->first >= first_number) {
    emit_removal({session_id, ReleaseTransactionLocksRecord{first_number}});
  }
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
  cancel_wait(session_id);
  release_transaction_locks(session_id);
  release_turn(session_id);
  release_advisory_locks_if(session_id, [](const LockRequest&) { return true; });
}

void LockTable::wake_waiters(SessionId session_id, TreeId space) {
  const SessionLocks* locks = state_.find_session(session_id);
  if (locks == nullptr) return;
  for (const SessionId id : sort_dependents(session_id, locks->dependent_ids)) {
    const Waiter* waiter = state_.find_waiter(id);
    if (waiter == nullptr || waiter->request.space != space) continue;
    if (waiter->grant_signal != nullptr) waiter->grant_signal->notify_all();
    cancel_wait(id);
  }
}

std::vector<SessionId> LockTable::find_blockers(SessionId session_id) const {
  const Waiter* waiter = state_.find_waiter(session_id);
  if (waiter == nullptr) return {};
  std::set<SessionId> blocker_ids;
  state_.find_conflicting_holders(session_id, waiter->request, [&](SessionId holder_id) {
    blocker_ids.insert(holder_id);
    return false;
  });
  state_.find_conflicting_waiters(session_id, waiter->request, [&](SessionId id, Ticket ticket) {
    if (ticket < waiter->ticket && !waiter->may_pass_queue) blocker_ids.insert(id);
    return false;
  });
  return {blocker_ids.begin(), blocker_ids.end()};
}

void LockTable::emit_record(const LockRecord& record) {
  writer_->append_record(RecordClass::kLock, record);
  state_.apply_record(record);
}

void LockTable::emit_removal(const LockRecord& record) {
  std::vector<SessionId> dependent_ids =
      std::exchange(state_.find_session(record.session_id)->dependent_ids, {});
  emit_record(record);
  for (const SessionId id : sort_dependents(record.session_id, std::move(dependent_ids))) {
    reconsider_dependent(id);
  }
}

std::vector<SessionId> LockTable::sort_dependents(SessionId blocker_id,
                                                  std::vector<SessionId> dependent_ids) const {
  std::erase_if(dependent_ids, [&](SessionId id) {
    const Waiter* waiter = state_.find_waiter(id);
    return waiter == nullptr || waiter->blocker_id != blocker_id;
  });
  std::ranges::sort(dependent_ids, {},
                    [this](SessionId id) { return state_.find_waiter(id)->ticket; });
  dependent_ids.erase(std::ranges::unique(dependent_ids).begin(), dependent_ids.end());
  return dependent_ids;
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
  state_.produce_image(session_id, [&](const LockRecord& record) {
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
