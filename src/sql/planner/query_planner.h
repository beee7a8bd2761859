#pragma once

#include "sql/planner/planner_state.h"

namespace holdfast::sql {

// Returns a plan on whose rows query.outputs can be evaluated. `row_goal` is the number of rows
// that the consumer is expected to read. Expression subqueries are left to finalize_plan().
Path plan_query(PlannerState& state, BoundQuery& query, double row_goal = kAllRows,
                const RowBound& bound = {});

}  // namespace holdfast::sql
