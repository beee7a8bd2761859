#pragma once

#include "sql/planner/planner_state.h"

namespace holdfast::sql {

// Returns the cheapest scan of the virtual `table` that applies `conditions`.
Path plan_virtual_scan(PlannerState& state, const TableRelation& table,
                       const ExpressionList& conditions);

}  // namespace holdfast::sql
