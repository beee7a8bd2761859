#pragma once

// What the planner can measure in a tree. These functions run on either thread, take no locks and
// wait for no transaction. Counts include the entries of all transactions.

#include <string>
#include <vector>

#include "txn/key_range.h"
#include "txn/statement_task.h"

namespace holdfast {

// These three use only resident pages, and never suspend. See storage/tree_estimator.h.
double estimate_range_count(const StatementTask& task, TreeId tree_id, const KeyRange& range);
std::vector<std::string> list_split_keys(const StatementTask& task, TreeId tree_id,
                                         const KeyRange& range, std::size_t max_count);
struct TreeSize {
  double leaf_count = 0;
  double uncached_fraction = 0;  // Of the leaves, if the tree had the buffer pool to itself.
};
TreeSize estimate_tree_size(const StatementTask& task, TreeId tree_id);

struct SampledEntry {
  std::string key;
  std::string value;
  bool follows_previous = false;  // It is adjacent to the previous entry of the sample.
};

// Returns about `entry_count` entries in key order, as runs from up to `leaf_count` leaves that are
// spread over the tree. They are committed or the transaction's own, and have no overflow value.
// May suspend.
std::vector<SampledEntry> sample_entries(StatementTask& task, TreeId tree_id,
                                         std::size_t leaf_count, std::size_t entry_count);

}  // namespace holdfast
