#pragma once

// Adds simple nodes on top of a path.

#include <vector>

#include "sql/planner/planner_state.h"

namespace holdfast::sql {

enum class DistinctMethod : std::uint8_t {
  kAdjacent,
  kHashInOrder,
  kHashInAnyOrder,  // See DistinctNode::may_aggregate.
};

// These return `input` itself if there is nothing to evaluate.
Path add_filter(PlannerState& state, Path input, const ExpressionList& conditions);
Path add_projection(Path input, std::vector<SlotAssignment> assignments);

// Returns the AND of `conditions`, or null. Those that can fail, subqueries and volatile functions
// come last, and otherwise the order is kept.
ExpressionPtr make_filter_condition(ExpressionList conditions);

// Returns whether rows that are ordered by `keys` are also ordered by `prefix`.
bool is_order_prefix(const std::vector<SortExpression>& prefix,
                     const std::vector<SortExpression>& keys);

// Returns a slot that holds `value`. Unless it is a slot already, appends an assignment.
TypedSlot assign_to_slot(PlannerState& state, const ExpressionPtr& value,
                         std::vector<SlotAssignment>& assignments);
Path add_distinct(PlannerState& state, Path input, const ExpressionList& keys,
                  DistinctMethod method);

}  // namespace holdfast::sql
