#pragma once

// Two-phase locking locks rows as it scans them, so a sort would not decide the order of its locks.
// A first pass over the sort's input therefore only collects the rows that the scans of one table
// would lock one by one, including those that a filter rejects. They are locked in the order of the
// sort before the real pass begins, which then locks whatever has changed in between.

#include <string>
#include <string_view>

#include "sql/executor/evaluator.h"
#include "sql/executor/row_format.h"
#include "sql/planner/plan.h"

namespace holdfast::sql {

class LockCollector {
 public:
  // Precondition: `node` has a lock order.
  LockCollector(const LockRowsNode& node, Evaluator& evaluator);

  // For the constructor of each scan of the first pass. Returns whether it reads the ordered table.
  bool register_scan(const ScanNode& scan);
  [[nodiscard]] bool has_point_locks() const { return has_point_locks_; }

  // Scans of other tables that start before the ordered table's keep their locks ahead of its
  // locks. Later ones take none in the first pass.
  void start_ordered_scan() { has_ordered_scan_started_ = true; }
  [[nodiscard]] bool has_ordered_scan_started() const { return has_ordered_scan_started_; }

  // `index_key` is empty, or is an entry of the tree `index_id` to lock first. Overwrites the
  // table's slots, and invalidates every Entry.
  void add_row(std::string_view row_key, TreeId index_id = {}, std::string_view index_key = {});
  void lock_rows();
  void clear();

 private:
  void append_sort_keys(std::string& output);
  void lock_row_set(LockMode mode);

  const LockRowsNode::Target& target_;
  const std::vector<SortExpression>& keys_;
  Evaluator& evaluator_;
  RowDecoder decoder_;
  RowSorter sorter_;
  bool has_point_locks_ = false;
  bool has_ordered_scan_started_ = false;
};

}  // namespace holdfast::sql
