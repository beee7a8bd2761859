#include "sql/executor/snapshot_reads.h"

#include <absl/functional/function_ref.h>

#include <utility>

#include "common/encoding.h"
#include "sql/planner/plan.h"

namespace holdfast::sql {
namespace {

// Of one tree and step. The last one then grows to contain all further reads.
constexpr std::size_t kMaxRangeCount = 256;

using Batch = std::map<TreeId, std::vector<KeyRange>>;

bool test_all_ranges(std::span<const std::string_view> batches,
                     absl::FunctionRef<bool(TreeId, const KeyRange&)> test_range) {
  for (const std::string_view bytes : batches) {
    for (const auto& [tree_id, ranges] : decode_value<Batch>(bytes)) {
      for (const KeyRange& range : ranges) {
        if (!test_range(tree_id, range)) return false;
      }
    }
  }
  return true;
}

}  // namespace

void SnapshotReadSet::start_if_large(double row_count, const StatementPlan& plan,
                                     DataAccess& access) {
  // The pin of a call ends with it, and a snapshot that the step has kept may precede its locks.
  if (!is_available() || row_count < kMinLargeRowCount || access.is_in_call() ||
      access.get_reader().has_own_snapshot())
    return;
  // An estimate can be far too high for small tables.
  double stored_count = 0;
  for (const TreeId tree_id : plan.scanned_tree_ids)
    stored_count += static_cast<double>(access.get_reader().estimate_entry_count(tree_id));
  if (stored_count < kMinLargeRowCount) return;
  access.get_reader().fix_snapshot();
  phase_ = Phase::kActive;
  // The second run needs none of the locks that the list has collected.
  access.abandon_write_list();
}

void SnapshotReadSet::add_range(TreeId tree_id, const KeyRange& range) {
  if (!range.is_empty()) add_target(tree_id, make_lock_target(range));
}

void SnapshotReadSet::add_key(TreeId tree_id, std::string_view key) {
  add_target(tree_id, LockTarget::make_key(truncate_bound(key)));
}

void SnapshotReadSet::add_target(TreeId tree_id, const LockTarget& target) {
  std::vector<KeyRange>& ranges = ranges_[tree_id];
  if (!ranges.empty() && LockTarget::make_range(ranges.back()).contains(target)) return;
  if (ranges.size() < kMaxRangeCount)
    ranges.push_back({std::string(target.begin), std::string(target.begin)});
  KeyRange& range = ranges.back();
  if (target.begin < range.begin) range.begin = target.begin;
  if (!LockTarget::make_range(range).ends_before(target)) return;
  if (target.kind == LockTarget::Kind::kUnboundedRange) {
    range.end.reset();
  } else {
    range.end = target.kind == LockTarget::Kind::kKey ? get_next_key(target.begin)
                                                      : std::string(target.end);
  }
}

std::string SnapshotReadSet::take_batch() {
  return ranges_.empty() ? std::string() : encode_value(std::exchange(ranges_, {}));
}

bool lock_snapshot_reads(std::span<const std::string_view> batches, DataAccess& access) {
  const auto is_unchanged = [&](TreeId tree_id, const KeyRange& range) {
    return !access.get_reader().has_range_changed(tree_id, range);
  };
  const auto lock_range = [&](TreeId tree_id, const KeyRange& range) {
    return access.get_locks().lock_range(tree_id, range, LockMode::kForShare);
  };
  // The first pass spares writers the locks of a transaction that would fail anyway.
  return access.run_on_write_thread([&] {
    return test_all_ranges(batches, is_unchanged) && test_all_ranges(batches, lock_range) &&
           test_all_ranges(batches, is_unchanged);
  });
}

}  // namespace holdfast::sql
