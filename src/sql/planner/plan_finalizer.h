#pragma once

#include "sql/planner/planner_state.h"

namespace holdfast::sql {

// Stores the executable form of `root` in `plan`, with the subqueries and CTEs that it uses.
// Removes the columns and projections that nothing reads, lists the slots that each node keeps, and
// caches the subexpressions that are constant within an execution.
void finalize_plan(PlannerState& state, RowSource root, StatementPlan& plan);

}  // namespace holdfast::sql
