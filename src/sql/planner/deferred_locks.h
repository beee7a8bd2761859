#pragma once

// A query that a client fetches in parts must lock each row only when it is fetched. If it cannot
// resume by key, it stores the remaining input rows of its topmost LockRowsNode, the *candidates*.
// A later execution runs only that node and those above it: projections, filters and one LIMIT.

#include "sql/planner/plan.h"

namespace holdfast::sql {

// Replaces a locking scan in the position of that LockRowsNode by the node and a plain scan.
// `root` is not finalized yet.
PlanPtr separate_scan_lock(const PlanPtr& root);

// Sets StatementPlan::deferrable_lock and resumable_limit, if the plan has such a node.
void find_deferrable_lock(StatementPlan& plan);

}  // namespace holdfast::sql
