#include "txn/snapshot_expiry.h"

#include <algorithm>

#include "common/sql_error.h"

namespace holdfast {
namespace {

constexpr Duration kGracePeriod = std::chrono::seconds(1);

}  // namespace

std::size_t SnapshotExpiry::compute_excess_size(std::size_t retained_size) {
  const std::size_t limit = budget_.get_limit();
  // The budget refuses large consumers from seven eighths on, and a purge takes time.
  const std::size_t max_used_size = limit / 4 * 3;
  // Short statements keep their snapshots while other consumers fill the budget.
  const std::size_t guaranteed_size = limit / 16;
  const std::size_t used_size = retained_size > guaranteed_size ? budget_.get_used_size() : 0;
  if (used_size <= max_used_size) {
    pressure_start_.reset();
    return 0;
  }
  // A large commit turns its undo into retained undo at once, without using more memory.
  if (!pressure_start_) pressure_start_ = {loop_.get_time(), used_size};
  if (loop_.get_time() < pressure_start_->time + kGracePeriod &&
      used_size < pressure_start_->used_size + limit / 32) {
    return 0;
  }
  return std::min(used_size - max_used_size, retained_size - guaranteed_size);
}

void throw_snapshot_too_old() {
  throw SqlException({.sqlstate = sqlstate::kSnapshotTooOld,
                      .message = "snapshot too old",
                      .detail = "The row versions of this snapshot were removed, because the node "
                                "used more than three quarters of total_memory_limit.",
                      .hint = "Retry the transaction and keep it shorter, or raise "
                              "total_memory_limit."});
}

}  // namespace holdfast
