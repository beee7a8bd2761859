#pragma once

#include <algorithm>
#include <limits>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "sql/binder/bound_query.h"
#include "sql/planner/plan.h"

namespace holdfast::sql {

// What the planning of all queries of one statement shares.
struct PlannerState {
  BoundStatement& statement;
  DataAccess& access;
  std::vector<TableSize> table_sizes;
  bool has_view_rows = false;              // A query that was simplified so far has them.
  ExpressionPtr operand_check;             // See StatementPlan.
  bool defers_side_effects = false;        // See side_effects.h.
  std::map<Slot, double> distinct_counts;  // Estimates. See cost_model.h.
  // Planning a nested relation again with join conditions multiplies the work at each nesting
  // level, so the number of such attempts is limited.
  int remaining_replan_count = 256;
};

inline constexpr double kAllRows = std::numeric_limits<double>::infinity();

// What the consumer of a plan would benefit from.
struct OrderRequest {
  std::vector<SortExpression> keys;  // Empty: any order.
  bool is_grouping = false;          // Rows with equal keys only have to be adjacent.
  double row_goal = kAllRows;        // The number of rows that it is expected to read.
};

// A candidate plan. Costs are in units of reading one row in a sequential scan.
struct Path {
  PlanPtr plan;
  double rows = 0;
  double startup_cost = 0;  // Before the first row.
  double total_cost = 0;
  bool is_ordered = false;  // It satisfies the OrderRequest.
  bool has_at_most_one_row = false;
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
