#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <string>

#include "txn/data_access.h"

namespace holdfast {

// Follows the commits to one tree from snapshot to snapshot, without a lock. It finds the changed
// keys in the undo that its older snapshot retains. For the write thread; any function may suspend,
// and throws 72000 if a snapshot has expired.
class ChangeFeed {
 public:
  using Visitor = absl::FunctionRef<void(const Entry&)>;

  // `on_progress` is called for each undo record and each entry that the feed reads.
  ChangeFeed(DataAccess& access, TreeId tree_id, std::function<void()> on_progress)
      : access_(access),
        tree_id_(tree_id),
        on_progress_(std::move(on_progress)),
        snapshot_(take_snapshot()) {}

  void visit_snapshot(Visitor visit) { visit_range(*snapshot_, {}, visit); }
  // Moves to the latest snapshot. Visits the old entries of all keys that may have changed, and
  // then their new entries, each once. Returns the number of visits.
  std::size_t advance_snapshot(Visitor visit_old, Visitor visit_new);

 private:
  using RangeEndsByBegin = absl::btree_map<std::string, std::string>;

  [[nodiscard]] std::unique_ptr<DataAccess> take_snapshot() const;
  RangeEndsByBegin find_changed_ranges(Lsn last_lsn);
  void add_changed_ranges(const WriteSet& write_set, RangeEndsByBegin& ranges);
  std::size_t visit_ranges(DataAccess& snapshot, const RangeEndsByBegin& ranges, Visitor visit);
  std::size_t visit_range(DataAccess& snapshot, KeyRange range, Visitor visit);
  void check_interrupts_and_snapshot();

  DataAccess& access_;
  TreeId tree_id_;
  std::function<void()> on_progress_;
  std::unique_ptr<DataAccess> snapshot_;
};

}  // namespace holdfast
