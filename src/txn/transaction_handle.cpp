#include "txn/transaction_handle.h"

#include <absl/cleanup/cleanup.h>

namespace holdfast {
namespace {

constexpr std::size_t kMaxRememberedSize = 256;
constexpr std::size_t kMaxImmediateListCost = 1024;

// Precedes the bytes of its target.
struct RememberedLock {
  TreeId space;
  LockMode mode;
  LockTarget::Kind kind;
  std::uint8_t begin_size;
  std::uint8_t end_size;
};

}  // namespace

TransactionHandle::TransactionHandle(WorkerLink& link, SessionId session_id, bool is_inherited)
    : link_(link),
      session_id_(session_id),
      interrupts_(link.get_scheduler()),
      summary_{.next_write_id = link.get_view().next_write_id,
               .has_writes = is_inherited,
               .has_locks = is_inherited,
               .has_step_state = is_inherited,
               .has_deferred_checks = is_inherited,
               .locked_space_mask = is_inherited ? ~std::uint64_t{0} : 0,
               .key_change_mask = is_inherited ? ~std::uint64_t{0} : 0} {}

void TransactionHandle::call_write_thread(absl::FunctionRef<void(Interrupts&)> function) {
  if (!link_.has_thread()) return function(interrupts_);
  abandon_write_list();
  Signal completion(link_.get_scheduler());
  // A long wait of the call also occupies this task's stack.
  const bool has_reserve_stack = link_.get_scheduler().has_reserve_stack();
  bool has_thrown_interrupt = false;
  const auto run_function = [&](Interrupts& interrupts) {
    if (has_reserve_stack) link_.get_manager().scheduler.inherit_reserve_stack();
    const absl::Cleanup compare_counts = [&, count = interrupts.get_thrown_count()] {
      has_thrown_interrupt = interrupts.get_thrown_count() != count;
    };
    function(interrupts);
  };
  WorkerLink::Call call{
      .function = run_function, .session_id = session_id_, .completion = &completion};
  link_.start_call(call);
  if (const SqlError* error = interrupts_.find_error()) link_.interrupt_call(call, *error);
  call_ = &call;
  completion.wait_for_notification();
  call_ = nullptr;
  summary_ = call.summary;
  // A routine may handle a cancel or a timeout, so the worker must not throw it again.
  if (const SqlError* error = interrupts_.find_error();
      has_thrown_interrupt && error != nullptr && error->sqlstate == sqlstate::kQueryCanceled)
    interrupts_.clear_error();
  if (call.failure) std::rethrow_exception(call.failure);
}

bool TransactionHandle::submit_list(const WriteList& list) {
  if (interrupts_.find_error() != nullptr) return false;
  WorkerLink::ListSubmission submission{.completion = Signal(link_.get_scheduler())};
  const bool is_short = list.get_cost() <= kMaxImmediateListCost && !list.is_full(2);
  if (is_short) {
    link_.start_list(list, submission);
    submission.completion.wait_for_notification();
    summary_ = submission.summary;
  } else {
    // A long list takes its turn among the write thread's tasks.
    call_write_thread([&](Interrupts&) {
      prepare_long_list(link_.get_manager(), list);
      submission.is_applied = apply_write_list(link_.get_manager(), list);
    });
  }
  if (!submission.is_applied) return false;
  for (const WriteList::Operation& operation : list.get_operations()) {
    // The row locks of a large statement would displace its table and range locks.
    if (operation.kind == WriteList::Operation::Kind::kLock &&
        (is_short || operation.target_kind != LockTarget::Kind::kKey ||
         operation.tree_id == kTableLockSpace))
      remember_lock(list.get_lock(operation));
  }
  return true;
}

void TransactionHandle::raise_error(const SqlError& error) {
  interrupts_.raise_error(error);
  if (call_ != nullptr && call_->completion != nullptr) link_.interrupt_call(*call_, error);
}

void TransactionHandle::roll_back_transaction() {
  remembered_locks_.clear();
  if (const TransactionSummary summary = get_summary(); !summary.has_writes && !summary.has_locks)
    return;
  post_effect(&TransactionManager::roll_back_transaction);
  summary_ = {.next_write_id = summary_.next_write_id, .has_step_state = summary_.has_step_state};
}

void TransactionHandle::roll_back_to_savepoint(WriteId first_write_id, SavepointNumber number) {
  remembered_locks_.clear();
  post_effect([=](TransactionManager& manager, SessionId session_id) {
    manager.roll_back_to_savepoint(session_id, first_write_id, number);
  });
}

void TransactionHandle::reserve_writes(WriteId first_write_id) {
  post_effect([=](TransactionManager& manager, SessionId session_id) {
    manager.versions.reserve_writes(session_id, first_write_id);
  });
}

void TransactionHandle::post_effect(
    absl::AnyInvocable<void(TransactionManager&, SessionId)> effect) {
  abandon_write_list();
  last_effect_number_ =
      link_.post_effect([effect = std::move(effect), &manager = link_.get_manager(),
                         session_id = session_id_]() mutable { effect(manager, session_id); });
}

void TransactionHandle::finish_step(bool keeps_reservations) {
  snapshot_log_ = {};
  std::unique_ptr<LockClaims> claims = std::move(lock_claims_);
  if (claims && !claims->can_release_locks()) claims.reset();
  if (get_summary().has_step_state || claims) {
    summary_.has_step_state = false;
    post_effect([=, claims = std::move(claims)](TransactionManager& manager, SessionId session_id) {
      manager.finish_step(session_id);
      if (claims) manager.locks.set_deadlock_handler(session_id, nullptr);
      if (keeps_reservations) return;
      if (claims) return claims->release_unclaimed_locks(manager, session_id);
      manager.versions.roll_back_writes(session_id, manager.versions.get_next_write_id());
    });
  }
  link_.end_effects();
}

void TransactionHandle::wait_for_effects() {
  if (has_pending_effects()) call_write_thread([](Interrupts&) {});
}

bool TransactionHandle::is_lock_remembered(const LockRequest& request) const {
  if (request.scope != LockScope::kTransaction) return false;
  for (std::string_view bytes = remembered_locks_; !bytes.empty();) {
    const auto lock = storage::load_unaligned<RememberedLock>(bytes.data());
    const std::string_view keys = bytes.substr(sizeof(lock), lock.begin_size + lock.end_size);
    bytes.remove_prefix(sizeof(lock) + keys.size());
    if (lock.space != request.space) continue;
    // It lasts at least as long as `request`, because savepoint numbers only grow between
    // rollbacks.
    const LockRequest held{
        lock.space,
        lock.mode,
        LockScope::kTransaction,
        {lock.kind, keys.substr(0, lock.begin_size), keys.substr(lock.begin_size)}};
    if (held.covers(request)) return true;
  }
  return false;
}

void TransactionHandle::remember_lock(const LockRequest& request) {
  const LockTarget& target = request.target;
  if (request.scope != LockScope::kTransaction ||
      target.begin.size() + target.end.size() > kMaxRememberedSize / 2)
    return;
  if (remembered_locks_.size() > kMaxRememberedSize) remembered_locks_.clear();
  const std::size_t offset = remembered_locks_.size();
  remembered_locks_.append(sizeof(RememberedLock), '\0').append(target.begin).append(target.end);
  storage::store_unaligned(remembered_locks_.data() + offset,
                           RememberedLock{request.space, request.mode, target.kind,
                                          static_cast<std::uint8_t>(target.begin.size()),
                                          static_cast<std::uint8_t>(target.end.size())});
}

}  // namespace holdfast
