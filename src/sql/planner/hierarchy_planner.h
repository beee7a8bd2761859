#pragma once

#include "sql/planner/scan_planner.h"

namespace holdfast::sql {

// Like plan_scans(), for a table with members. Each scan concatenates or merges a scan of each
// member, and skips at each start the partitions that the conditions exclude.
std::vector<ScanPath> plan_hierarchy_scans(PlannerState& state, const TableRelation& table,
                                           const ExpressionList& conditions,
                                           const OrderRequest& order);

// Returns, for each stored table among the members of `table`, where its rows go in the slots of
// `table`.
std::vector<TableSlots> list_member_slots(const TableRelation& table);

}  // namespace holdfast::sql
