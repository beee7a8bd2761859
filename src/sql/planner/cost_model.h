#pragma once

// Costs, in units of reading one cached row in a sequential scan.

#include "sql/planner/planner_state.h"

namespace holdfast::sql {

inline constexpr double kIndexSeekCost = 4;
// Under two-phase locking, a scan for an update excludes other transactions from its whole range.
inline constexpr double kRowLockCost = 4;
inline constexpr double kHashProbeCost = 1;
inline constexpr double kExpressionCost = 0.1;

// Of a descent to an arbitrary key of the table's own tree.
double get_seek_cost(const TableEstimate& table);
// Of one row in a scan of that tree.
double get_sequential_row_cost(const TableEstimate& table);
// Of an entry of a secondary index and its row. See ValueDistribution::order_correlation.
double get_indexed_row_cost(const TableEstimate& table, double order_correlation);

double get_hash_build_cost(double rows);
double get_sort_cost(double rows);
// Returns the cost of reading what `request` needs from `path`, including any sorting or hashing.
double get_request_cost(const Path& path, const OrderRequest& request);

}  // namespace holdfast::sql
