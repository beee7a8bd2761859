#include "txn/transaction_quota.h"

#include <fmt/core.h>

#include <algorithm>
#include "txn/sender_priority.h"

namespace holdfast {
namespace {

// Backpressure and the transaction's memory limit are checked after this many bytes of records.
constexpr std::size_t kRecordSizePerCheck = std::size_t{32} << 10;
constexpr std::size_t kRecordOverhead = 16;

}  // namespace

void TransactionQuota::account_for_record(std::size_t size) {
  const bool is_first_record = unchecked_record_size_ == 0;
  unchecked_record_size_ += size + kRecordOverhead;
  if (unchecked_record_size_ >= kRecordSizePerCheck) {
    unchecked_record_size_ = kRecordOverhead;
    wait_for_lagging_senders(task_.get_manager());
    task_.get_manager().wait_for_stream_capacity();
  } else if (!is_first_record) {
    return;
  }
  check_memory_limits(0);
}

void TransactionQuota::account_for_undo(std::size_t size) {
  unchecked_record_size_ += size;
  if (size >= kRecordSizePerCheck) check_memory_limits(size);
}

void TransactionQuota::check_memory_limits(std::size_t added_size) {
  TransactionManager& manager = task_.get_manager();
  const SessionId session_id = task_.get_session_id();
  const std::size_t memory_size =
      added_size + manager.versions.get_table().get_session_memory_size(session_id) +
      manager.locks.get_memory_size(session_id) + manager.attempts.get_memory_size(session_id);
  if (memory_size - std::min(memory_size, exempt_size_) > manager.transaction_memory_limit) {
    throw SqlException(
        {.sqlstate = sqlstate::kOutOfMemory,
         .message = "transaction exceeds its memory limit",
         .detail = fmt::format(
             "Its undo, locks and logged calls use {} bytes; transaction_memory_limit is {}.",
             memory_size, manager.transaction_memory_limit),
         .hint = "Split the work into several transactions."});
  }
  // The commit of a decision writes only its outcome, and frees the prepared transaction's memory.
  if (const PreparedTransaction* prepared =
          manager.versions.get_prepared_transactions().find_by_session(session_id);
      prepared != nullptr && prepared->state != PreparedState::kPreparing)
    return;
  manager.charge_memory();
  MemoryCharge added_charge(manager.memory_budget);
  added_charge.set_size(added_size);
  manager.memory_budget.check_growth("transaction", memory_size);
}

}  // namespace holdfast
