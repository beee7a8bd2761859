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

// `plan` is the input of a GatherNode.
const ScanNode& find_divided_scan(const PlanNode& plan);

}  // namespace holdfast::sql
