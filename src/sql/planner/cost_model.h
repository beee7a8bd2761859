#pragma once

// Estimates. The only statistic is each table's entry count; the number of distinct values in a
// column is inferred from the indexes on it.

#include <cstdint>

#include "sql/planner/planner_state.h"

namespace holdfast::sql {

inline constexpr double kIndexSeekCost = 4;
inline constexpr double kSecondaryIndexRowCost = 3;  // Includes the lookup of the row.
// Under two-phase locking, a scan for an update excludes other transactions from its whole range.
inline constexpr double kRowLockCost = 4;
inline constexpr double kHashProbeCost = 1;
inline constexpr double kExpressionCost = 0.1;
inline constexpr double kUnknownRowCount = 100;  // Of a function or a CTE.

// A small table counts as larger than it is, so that a plan made while it was empty still uses its
// indexes after it has grown.
double get_assumed_row_count(std::uint64_t entry_count);

// Returns the assumed row count, and records the table's size and its columns' distinct counts.
double register_table(PlannerState& state, const TableRelation& table);

// Returns the fraction of rows that pass.
double estimate_selectivity(const PlannerState& state, const Expression& condition);
double estimate_selectivity(const PlannerState& state, const ExpressionList& conditions);
double estimate_group_count(const PlannerState& state, const ExpressionList& keys, double rows);
double estimate_array_length(const Expression& array);

double get_hash_build_cost(double rows);
double get_sort_cost(double rows);
// Returns the cost of reading what `request` needs from `path`, including any sorting or hashing.
double get_request_cost(const Path& path, const OrderRequest& request);

}  // namespace holdfast::sql
