#include "txn/transaction_handle.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxRememberedSize = 256;

}  // namespace

TransactionHandle::TransactionHandle(WorkerLink& link, SessionId session_id, bool is_inherited)
    : link_(link),
      session_id_(session_id),
      interrupts_(link.get_scheduler()),
      summary_{link.get_view().next_write_id, is_inherited, is_inherited, is_inherited} {}

void TransactionHandle::call_write_thread(absl::FunctionRef<void(Interrupts&)> function) {
  if (!link_.has_thread()) return function(interrupts_);
  Signal completion(link_.get_scheduler());
  // A long wait of the call also occupies this task's stack.
  const bool has_reserve_stack = link_.get_scheduler().has_reserve_stack();
  const auto run_without_long_waits = [&](Interrupts& interrupts) {
    link_.get_manager().scheduler.inherit_reserve_stack();
    function(interrupts);
  };
  WorkerLink::Call call{.function = has_reserve_stack ? run_without_long_waits : function,
                        .session_id = session_id_,
                        .completion = &completion};
  link_.start_call(call);
  if (const SqlError* error = interrupts_.find_error()) link_.interrupt_call(call, *error);
  call_ = &call;
  completion.wait_for_notification();
  call_ = nullptr;
  summary_ = call.summary;
  if (call.failure) std::rethrow_exception(call.failure);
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
  summary_.has_writes = summary_.has_locks = false;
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
  last_effect_number_ =
      link_.post_effect([effect = std::move(effect), &manager = link_.get_manager(),
                         session_id = session_id_]() mutable { effect(manager, session_id); });
}

void TransactionHandle::finish_step(bool keeps_reservations) {
  if (get_summary().has_step_state) {
    summary_.has_step_state = false;
    post_effect([=](TransactionManager& manager, SessionId session_id) {
      manager.finish_step(session_id);
      if (keeps_reservations) return;
      manager.versions.roll_back_writes(session_id, manager.versions.get_next_write_id());
    });
  }
  link_.end_effects();
}

void TransactionHandle::wait_for_effects() {
  if (last_effect_number_ > link_.get_view().applied_effect_count)
    call_write_thread([](Interrupts&) {});
}

bool TransactionHandle::is_lock_remembered(const LockRequest& request) const {
  for (Decoder decoder(remembered_locks_); !decoder.is_at_end();) {
    auto lock = decoder.read_value<LockRequest>();
    // A lock of an earlier savepoint lasts at least as long.
    lock.savepoint_number = std::max(lock.savepoint_number, request.savepoint_number);
    if (lock == request) return true;
  }
  return false;
}

void TransactionHandle::remember_lock(const LockRequest& request) {
  if (request.scope != LockScope::kTransaction) return;
  if (remembered_locks_.size() > kMaxRememberedSize) remembered_locks_.clear();
  append_encoded(remembered_locks_, request);
}

}  // namespace holdfast
