#pragma once

#include <vector>

#include "sql/planner/planner_state.h"

namespace holdfast::sql {

struct ScanPath {
  Path path;
  SlotSet key_input_slots;  // The slots that its key conditions read.
};

// Returns a scan that applies all of `conditions` for each usable tree of the table, and any
// cheaper union of scans for the branches of an OR. There is at least one. Precondition: the table
// is not virtual.
std::vector<ScanPath> plan_scans(PlannerState& state, const TableRelation& table,
                                 const ExpressionList& conditions, const OrderRequest& order);

// Lists all columns and the key. The finalizer removes those that are never read.
TableSlots get_table_slots(const TableRelation& table);

}  // namespace holdfast::sql
