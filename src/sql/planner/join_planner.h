#pragma once

// Chooses the join order and the join methods.

#include <vector>

#include "sql/planner/planner_state.h"
#include "sql/planner/recheck_builder.h"

namespace holdfast::sql {

struct JoinPlan {
  Path path;
  OrderedPrefix ordered_prefix;  // In place of that of `path`.
  // The rows that the caller must lock, in a LockRowsNode or in the only scan.
  std::vector<LockRowsNode::Target> lock_targets;
  Recheck recheck;
};

// Plans FROM and WHERE.
JoinPlan plan_join(PlannerState& state, const RelationPtr& relation,
                   const ExpressionList& conditions, const OrderRequest& order);

// Plans an input of an outer join, a semi-join or an anti-join.
Path plan_nested_join(PlannerState& state, const RelationPtr& relation,
                      const ExpressionList& conditions);

}  // namespace holdfast::sql
