#pragma once

// Adds GatherNodes below nodes that read their whole input before they return a row.
//
// Precondition of each parallelize_ function: the input is finalized, is not restarted, and reads
// no slot of an enclosing node. The statement locks no rows.

#include "sql/planner/plan.h"

namespace holdfast::sql {

// Returns whether all rows of the input of `node` are read without a pause. `is_drained` tells that
// of `node` itself.
bool drains_input(const PlanNode& node, bool is_drained);
AggregateNode make_equivalent_aggregate(const DistinctNode& node);

// `slots` are those that the consumer reads.
void parallelize_input(PlanPtr& input, const std::vector<Slot>& slots);
// These two also move as much of `node` itself to the helpers as reduces their output.
void parallelize_sort(SortNode& node);
void parallelize_aggregate(AggregateNode& node, double group_count);
// For the root of a query that returns few of the rows that it reads.
void parallelize_search(PlanPtr& root, const std::vector<Slot>& slots);

// A scan that drives the input of a GatherNode.
struct DividedScan {
  const ScanNode* node = nullptr;
  std::vector<std::pair<const AppendNode*, std::size_t>> append_inputs;  // They lead to `node`.
  ExpressionList one_time_conditions;                                    // Of the nodes above it.
};

// `plan` is the input of a GatherNode. The result is in the order of the rows.
std::vector<DividedScan> list_divided_scans(const PlanNode& plan);

}  // namespace holdfast::sql
