#include "txn/lock_client.h"

#include <absl/cleanup/cleanup.h>

#include "txn/transaction_handle.h"

namespace holdfast {
namespace {

// A restarted routine can take locks that its earlier attempt no longer had, or never had, when it
// queued. A cycle through that queue entry is no deadlock, so it removes the entry. If the routine
// repeats the request, that searches for cycles again.
void cancel_inherited_wait_on_deadlock(LockTable& locks, SessionId session_id) {
  const auto has_inactive_wait = [&locks, session_id] {
    const Waiter* waiter = locks.get_state().find_waiter(session_id);
    return waiter != nullptr && waiter->grant_signal == nullptr;
  };
  if (!has_inactive_wait()) return;
  locks.set_deadlock_handler(session_id, [&locks, session_id, has_inactive_wait] {
    if (has_inactive_wait()) locks.cancel_wait(session_id);
  });
}

}  // namespace

template <typename Function>
bool LockClient::request_lock(const LockRequest& request, WaitPolicy policy, WriterWait writer_wait,
                              const Function& take_lock) {
  TransactionHandle* handle = task_.find_session_handle();
  const auto log_request = [&] {
    if (handle == nullptr || request.scope != LockScope::kTransaction) return;
    handle->get_snapshot_log().add_lock(request);
    if (LockClaims* claims = handle->find_lock_claims())
      claims->add_key(request.space, request.target.begin);
  };
  if (policy == WaitPolicy::kWait) log_request();  // Also if the wait fails.
  if (!submit_request(request, policy, writer_wait, take_lock)) return false;
  if (policy == WaitPolicy::kNoWait) log_request();
  return true;
}

template <typename Function>
bool LockClient::submit_request(const LockRequest& request, WaitPolicy policy,
                                WriterWait writer_wait, const Function& take_lock) {
  if (policy == WaitPolicy::kNoWait && request.target.kind == LockTarget::Kind::kKey &&
      can_use_held_keys(request.space, request.mode) &&
      is_held_by_other(request.space, request.target.begin))
    return false;
  TransactionHandle* handle = task_.find_worker_handle();
  if (handle == nullptr) return task_.run_on_write_thread(take_lock);
  if (handle->is_lock_remembered(request) ||
      try_lock_by_list(*handle, request, policy, writer_wait))
    return true;
  if (!task_.run_on_write_thread(take_lock)) return false;
  handle->remember_lock(request);
  return true;
}

bool LockClient::try_lock_by_list(TransactionHandle& handle, const LockRequest& request,
                                  WaitPolicy policy, WriterWait writer_wait) {
  if (request.scope != LockScope::kTransaction) return false;
  if (WriteList* list = handle.find_write_list()) {
    list->add_lock(request, policy, writer_wait);
    return true;
  }
  const WorkerLink::PooledList list =
      handle.get_link().take_list(handle.get_session_id(), request.savepoint_number);
  list->add_lock(request, policy, writer_wait);
  if (writer_wait == WriterWait::kBeforeGrant)
    list->add_read(request.space, request.target, ReadMode::kLocking, 0);
  return handle.submit_list(*list);
}

bool LockClient::lock_key(TreeId space, std::string_view key, LockMode mode, WaitPolicy policy,
                          LockScope scope) {
  const LockRequest request{space, mode, scope, LockTarget::make_key(truncate_bound(key)),
                            scope == LockScope::kSession ? SavepointNumber{} : savepoint_number_};
  return request_lock(request, policy, WriterWait::kNone,
                      [&]() HOLDFAST_ON_WRITE_THREAD { return take_key_lock(request, policy); });
}

bool LockClient::lock_entry(TreeId tree_id, std::string_view key, LockMode mode,
                            WaitPolicy policy) {
  const LockRequest request{tree_id, mode, LockScope::kTransaction,
                            LockTarget::make_key(truncate_bound(key)), savepoint_number_};
  return request_lock(request, policy, WriterWait::kBeforeGrant, [&]() HOLDFAST_ON_WRITE_THREAD {
    if (key.size() <= kMaxKeySize && can_meet_implicit_locks(request, policy)) {
      TreeCursor cursor(task_.get_manager().versions.get_pages(), tree_id);
      std::set<SessionId> writer_ids;
      if (cursor.seek_exact(key)) make_lock_explicit(tree_id, cursor, writer_ids);
    }
    return take_key_lock(request, policy);
  });
}

bool LockClient::lock_range(TreeId space, const KeyRange& range, LockMode mode, WaitPolicy policy) {
  const LockTarget target = make_lock_target(range);
  if (!target.extends_to(target.begin)) return true;
  const LockRequest request{space, mode, LockScope::kTransaction, target, savepoint_number_};
  return request_lock(request, policy, WriterWait::kBeforeGrant,
                      [&]() HOLDFAST_ON_WRITE_THREAD { return take_range_lock(request, policy); });
}

bool LockClient::take_key_lock(const LockRequest& request, WaitPolicy policy) {
  const std::string_view key = request.target.begin;
  quota_.account_for_record(key.size());
  // Whoever has locked a key that this transaction inserted is waiting for the transaction.
  if (task_.get_manager().locks.get_state().get_waiter_count() > 0 &&
      task_.get_manager().locks.is_contended(task_.get_session_id(), request) &&
      !task_.get_manager().locks.get_state().is_held(task_.get_session_id(), request) &&
      has_inserted_key(request.space, key)) {
    return true;
  }
  return acquire_lock(request, policy);
}

bool LockClient::take_range_lock(const LockRequest& request, WaitPolicy policy) {
  const LockTarget& target = request.target;
  quota_.account_for_record(target.begin.size() + target.end.size());
  const LockState& locks = task_.get_manager().locks.get_state();
  if (locks.is_search_slow(task_.get_session_id(), request)) {
    locks.wait_for_cleanup([this](Duration duration) { task_.sleep_for(duration); });
  }
  if (can_meet_implicit_locks(request, policy)) {
    // The search suspends, so writes behind it must queue, which gives them explicit locks.
    task_.get_manager().locks.reserve_queue_position(task_.get_session_id(), request);
    TreeCursor cursor(task_.get_manager().versions.get_pages(), request.space);
    std::set<SessionId> writer_ids;
    for (bool has_entry = cursor.seek_at_or_after(target.begin);
         has_entry && target.extends_to(cursor.get_key()); has_entry = cursor.move_next()) {
      make_lock_explicit(request.space, cursor, writer_ids);
      task_.check_interrupts();
    }
  }
  return acquire_lock(request, policy);
}

bool LockClient::has_exclusive_table_request() const {
  if (const WorkerLink* link = task_.find_worker_link())
    return link->get_view().has_exclusive_table_request;
  return get_lock_state().has_exclusive_table_request();
}

bool LockClient::may_have_index_marks() const {
  if (const WorkerLink* link = task_.find_worker_link()) {
    const std::uint64_t mark_count = link->get_view().index_mark_count;
    if (mark_count == 0) return false;
    const TransactionSummary summary = task_.find_worker_handle()->get_summary();
    return summary.has_writes && mark_count > summary.foreign_index_mark_count;
  }
  return get_lock_state().get_index_mark_count() > 0 &&
         !get_lock_state().list_index_marks(task_.get_session_id()).empty();
}

bool LockClient::is_key_contended(TreeId space, std::string_view key, LockMode mode) {
  const LockRequest request{space, mode, LockScope::kTransaction, LockTarget::make_key(key)};
  return task_.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    return task_.get_manager().locks.is_contended(task_.get_session_id(), request);
  });
}

// Returns whether the transaction has written the key, and no other can have read a version of it.
bool LockClient::has_inserted_key(TreeId tree_id, std::string_view key) {
  TreeCursor cursor(task_.get_manager().versions.get_pages(), tree_id);
  if (tree_id < kFirstUserTree || key.size() > kMaxKeySize || !cursor.seek_exact(key)) return false;
  const TransactionTable& table = task_.get_manager().versions.get_table();
  bool is_written = false;
  for (std::string_view entry = cursor.get_value(); !entry.empty();) {
    const Version version = decode_version(entry);
    const WriteSet* write_set = table.find_write_set(version.write_id);
    if (write_set == nullptr || write_set->state == WriteState::kPublished) {
      return is_written && version.is_tombstone;
    }
    is_written |= write_set->session_id == task_.get_session_id() &&
                  write_set->state != WriteState::kRolledBack;
    entry = table.skip_versions_in_same_state(*write_set, tree_id, key);
  }
  return is_written;
}

void LockClient::start_routine_group(
    absl::FunctionRef<std::optional<SavepointNumber>()> start_group) {
  TransactionHandle* handle = task_.find_session_handle();
  if (handle == nullptr || task_.find_write_list() != nullptr ||
      std::exchange(has_routine_group_, true))
    return;
  const std::optional<SavepointNumber> number = start_group();
  LockClaims* claims = handle->find_lock_claims();
  if (!number || claims == nullptr) return;
  claims->add_routine_group(*number);
  task_.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    cancel_inherited_wait_on_deadlock(task_.get_manager().locks, task_.get_session_id());
  });
}

bool LockClient::acquire_lock(const LockRequest& request, WaitPolicy policy,
                              std::optional<Ticket> earlier_ticket) {
  TransactionManager& manager = task_.get_manager();
  const SessionId session_id = task_.get_session_id();
  TransactionHandle* handle = task_.find_session_handle();
  if (handle != nullptr && request.space != kTableLockSpace)
    handle->get_snapshot_log().mirror_entries(manager.attempts, session_id);
  const LockClaims* claims = handle != nullptr ? handle->find_lock_claims() : nullptr;
  const bool has_handler = claims != nullptr && claims->can_release_locks();
  if (has_handler) {
    manager.locks.set_deadlock_handler(session_id, [&] {
      // The remaining entries are valid only under the locks that are released now.
      handle->get_snapshot_log().end_replay();
      handle->get_snapshot_log().mirror_entries(manager.attempts, session_id);
      claims->release_unclaimed_locks(manager, session_id);
    });
  }
  const absl::Cleanup remove_handler = [&] {
    if (!has_handler) return;
    manager.locks.set_deadlock_handler(session_id, nullptr);
    cancel_inherited_wait_on_deadlock(manager.locks, session_id);
  };
  const bool had_met_conflict = std::exchange(has_met_conflict_, true);  // A deadlock throws.
  const LockResult result = task_.get_manager().locks.acquire_lock(
      task_.get_session_id(), request, policy, task_.get_interrupts().get_signal(), earlier_ticket);
  has_met_conflict_ = had_met_conflict || result != LockResult::kGranted;
  if (policy == WaitPolicy::kNoWait) {
    LockState& locks = task_.get_manager().locks.get_state();
    result == LockResult::kGranted ? locks.expose_lock(task_.get_session_id(), request)
                                   : locks.expose_holder(request);
  }
  if (result == LockResult::kQueued) ++lock_wait_count_;
  if (result == LockResult::kQueued &&
      !wait_for_grant(lock_timeout_ == Duration::zero() ? std::nullopt
                                                        : std::optional(lock_timeout_))) {
    throw_lock_timeout();
  }
  return result != LockResult::kUnavailable;
}

// After an error or the timeout, the queue entry remains until the session ends the statement.
bool LockClient::wait_for_grant(std::optional<Duration> timeout) {
  while (const Waiter* waiter =
             task_.get_manager().locks.get_state().find_waiter(task_.get_session_id())) {
    if (!waiter->deadlock.empty()) {
      throw SqlException({.sqlstate = sqlstate::kDeadlockDetected,
                          .message = "deadlock detected",
                          .detail = "The cycle of waits spans several pairs of the database."});
    }
    task_.get_interrupts().throw_if_raised();
    task_.check_long_wait();
    if (!timeout) {
      task_.get_interrupts().get_signal().wait_for_notification();
      continue;
    }
    const TimePoint deadline = waiter->enqueue_time + *timeout;
    if (task_.get_manager().scheduler.get_loop().get_time() >= deadline) return false;
    task_.get_interrupts().get_signal().wait_until_deadline(deadline);
  }
  return true;
}

void LockClient::throw_lock_timeout() {
  throw_sql_error(sqlstate::kLockNotAvailable, "canceling statement due to lock timeout");
}

}  // namespace holdfast
