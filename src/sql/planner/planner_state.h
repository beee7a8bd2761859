#pragma once

#include <algorithm>
#include <limits>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "sql/binder/bound_query.h"
#include "sql/planner/plan.h"
#include "sql/planner/statistics_source.h"
#include "txn/tree_statistics.h"

namespace holdfast::sql {

struct TableEstimate {
  TableRelation relation;
  double rows = 0;
  double assumed_rows = 0;  // See get_assumed_row_count().
  TreeSize size;            // Zero without statistics.
};

struct DerivedColumn {
  ExpressionPtr source;  // May be null.
  double rows = 0;
};

// The fraction of a table's rows that pass all of `conditions`.
struct MeasuredConditions {
  ExpressionList conditions;
  double selectivity = 1;
};

// What the planning of all queries of one statement shares.
struct PlannerState {
  BoundStatement& statement;
  DataAccess& access;
  StatisticsSource* statistics = nullptr;  // Null if all tables are small.
  bool is_for_cursor = false;
  std::vector<TableSize> table_sizes;
  bool has_view_rows = false;        // A query that was simplified so far has them.
  ExpressionPtr operand_check;       // See StatementPlan.
  bool defers_side_effects = false;  // See side_effects.h.
  // Planning a nested relation again with join conditions multiplies the work at each nesting
  // level, so the number of such attempts is limited.
  int remaining_replan_count = 256;
  SlotSet read_slots;  // Of the queries that were planned so far. Only with `statistics`.

  // See row_estimates.h.
  std::map<Slot, TableEstimate> tables;  // By first slot.
  std::map<Slot, DerivedColumn> derived_columns;
  std::map<std::uint32_t, double> cte_rows;
  std::vector<MeasuredConditions> measured_conditions;
  // The results of `statistics`. Those of an index are for the conditions that restrict it.
  std::map<std::pair<const IndexDefinition*, ExpressionList>, std::optional<double>> range_counts;
  mutable std::map<ExpressionPtr, std::optional<double>> measured_sizes;
  mutable std::map<ExpressionPtr, std::optional<ValueDistribution>> distributions;
};

inline constexpr double kAllRows = std::numeric_limits<double>::infinity();

// The LIMIT and OFFSET that will directly consume some rows. Either may be null.
struct RowBound {
  ExpressionPtr limit;
  ExpressionPtr offset;
};

// What the consumer of a plan would benefit from.
struct OrderRequest {
  std::vector<SortExpression> keys;  // Empty: any order.
  bool is_grouping = false;          // Rows with equal keys only have to be adjacent.
  double row_goal = kAllRows;        // The number of rows that it is expected to read.
  double group_count =
      kAllRows;                 // If finite, `row_goal` counts groups, of which there are so many.
  bool accepts_prefix = false;  // It can sort rows that are ordered by its first keys.
  RowBound bound;
};

// The first keys of an OrderRequest, if a plan's rows are ordered by those but not by all.
struct OrderedPrefix {
  std::size_t key_count = 0;
  double distinct_count = 1;
};

// A candidate plan. Costs are in units of reading one row in a sequential scan.
struct Path {
  PlanPtr plan;
  double rows = 0;
  double startup_cost = 0;  // Before the first row.
  double total_cost = 0;
  bool is_ordered = false;  // It satisfies the OrderRequest.
  bool has_at_most_one_row = false;
  OrderedPrefix ordered_prefix;
};

// Returns `path` with `operation` as its plan.
template <typename Operation>
Path attach_plan(Path path, Operation operation) {
  path.rows = std::max(path.rows, 1.0);
  path.plan =
      std::make_shared<const PlanNode>(PlanNode{std::move(operation), path.rows, path.total_cost});
  return path;
}

}  // namespace holdfast::sql
