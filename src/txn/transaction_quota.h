#pragma once

#include <cstddef>

#include "txn/statement_task.h"

namespace holdfast {

// Applies the stream's backpressure and the memory limits to the records of one statement. The
// functions throw 53200.
class TransactionQuota {
 public:
  // `exempt_size` bytes of the transaction's undo do not count toward its limit.
  TransactionQuota(const StatementTask& task, std::size_t exempt_size)
      : task_(task), exempt_size_(exempt_size) {}

  // Precedes a record of `size` bytes. May suspend.
  void account_for_record(std::size_t size) HOLDFAST_ON_WRITE_THREAD;
  // A small record may move a large row to the undo. Does not suspend.
  void account_for_undo(std::size_t size) HOLDFAST_ON_WRITE_THREAD;
  // Does not suspend.
  void check_memory_limits(std::size_t added_size) HOLDFAST_ON_WRITE_THREAD;

 private:
  const StatementTask& task_;
  std::size_t exempt_size_;
  std::size_t unchecked_record_size_ = 0;
};

}  // namespace holdfast
