#pragma once

// The *snapshot phase* of a serializable transaction, which lets a report run beside writers.
//
// A transaction that has not written starts the phase at its first large read. It takes a snapshot,
// in which its earlier reads are still valid because they are locked, and from then on reads that
// snapshot without locks. Commits are published in a serial order, so if it only reads, it is
// serialized at the snapshot. Before it does anything else, it locks the ranges that it has read,
// fails unless they are unchanged, and returns to two-phase locking.

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "txn/data_access.h"

namespace holdfast::sql {

struct StatementPlan;

// What one step reads in the snapshot phase. No function suspends.
class SnapshotReadSet {
 public:
  enum class Phase : std::uint8_t { kUnavailable, kAvailable, kActive };

  // A smaller read takes locks, so that a later write waits instead of failing.
  static constexpr double kMinLargeRowCount = 10'000;

  explicit SnapshotReadSet(Phase phase) : phase_(phase) {}

  [[nodiscard]] bool is_available() const { return phase_ == Phase::kAvailable; }
  [[nodiscard]] bool is_active() const { return phase_ == Phase::kActive; }
  void prevent_start() {
    if (is_available()) phase_ = Phase::kUnavailable;
  }
  // Starts the phase if it is available, and `plan` makes a large read of about `row_count` rows.
  void start_if_large(double row_count, const StatementPlan& plan, DataAccess& access);
  // Likewise for the sum of `row_count` and that of the step's earlier calls.
  void count_locked_rows(double row_count, const StatementPlan& plan, DataAccess& access) {
    start_if_large(locked_row_count_ += row_count, plan, access);
  }

  // Precondition of these two: is_active().
  void add_range(TreeId tree_id, const KeyRange& range);
  void add_key(TreeId tree_id, std::string_view key);
  // Called for a read of latest versions. In the phase, it makes the snapshot's reads need
  // validation.
  void add_latest_read() { needs_validation_ |= is_active(); }

  [[nodiscard]] bool needs_validation() const { return needs_validation_; }
  // Returns the ranges that were added since the last call, or an empty string if there are none.
  [[nodiscard]] std::string take_batch();

 private:
  void add_target(TreeId tree_id, const LockTarget& target);

  Phase phase_;
  double locked_row_count_ = 0;
  bool needs_validation_ = false;
  std::map<TreeId, std::vector<KeyRange>> ranges_;
};

// Locks the ranges of `batches`, and returns whether no commit after the snapshot of `access` has
// changed them. May wait and throw like a lock request.
[[nodiscard]] bool lock_snapshot_reads(std::span<const std::string_view> batches,
                                       DataAccess& access);

}  // namespace holdfast::sql
