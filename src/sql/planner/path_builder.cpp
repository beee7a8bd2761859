#include "sql/planner/path_builder.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>
#include <utility>

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"
#include "sql/planner/condition_order.h"
#include "sql/planner/cost_model.h"
#include "sql/planner/row_estimates.h"

namespace holdfast::sql {
namespace {

// Returns whether `expression` has a subquery that runs, or is searched, for each row.
bool has_row_subquery(const Expression& expression) {
  check_stack_depth();
  if (!expression.has_subquery || !expression.has_slot) return false;
  return expression.kind == ExpressionKind::kSubquery ||
         std::ranges::any_of(expression.arguments, [](const ExpressionPtr& argument) {
           return has_row_subquery(*argument);
         });
}

}  // namespace

Path add_filter(PlannerState& state, Path input, const ExpressionList& conditions) {
  if (conditions.empty()) return input;
  input.total_cost += input.rows * kExpressionCost;
  input.rows *= estimate_selectivity(state, conditions);
  return attach_plan(input, FilterNode{input.plan, make_filter_condition(conditions)});
}

Path add_projection(Path input, std::vector<SlotAssignment> assignments) {
  if (assignments.empty()) return input;
  return attach_plan(input, ProjectNode{input.plan, std::move(assignments)});
}

ExpressionPtr make_filter_condition(ExpressionList conditions) {
  std::multimap<std::tuple<bool, bool, bool, bool>, ExpressionPtr> conditions_by_rank;
  for (const ExpressionPtr& condition : conditions) {
    conditions_by_rank.emplace(
        std::tuple(condition->is_volatile(), condition->has_subquery, has_row_subquery(*condition),
                   can_fail_on_row(*condition)),
        condition);
  }
  std::ranges::copy(std::views::values(conditions_by_rank), conditions.begin());
  return make_condition(conditions);
}

bool is_order_prefix(const std::vector<SortExpression>& prefix,
                     const std::vector<SortExpression>& keys) {
  const auto is_same_key = [](const SortExpression& left, const SortExpression& right) {
    return left.is_descending == right.is_descending &&
           left.is_nulls_first == right.is_nulls_first &&
           are_keys_equal(left.expression, right.expression);
  };
  return std::ranges::mismatch(prefix, keys, is_same_key).in1 == prefix.end();
}

TypedSlot assign_to_slot(PlannerState& state, const ExpressionPtr& value,
                         std::vector<SlotAssignment>& assignments) {
  if (value->kind == ExpressionKind::kSlot) return {value->index, value->type_id};
  assignments.push_back({state.statement.allocate_slot(), value});
  return {assignments.back().slot, value->type_id};
}

Path add_distinct(PlannerState& state, Path input, const ExpressionList& keys,
                  DistinctMethod method) {
  const bool is_input_grouped = method == DistinctMethod::kAdjacent;
  DistinctNode node{.is_input_grouped = is_input_grouped,
                    .may_aggregate = method == DistinctMethod::kHashInAnyOrder && !keys.empty() &&
                                     state.statistics != nullptr && !state.defers_side_effects &&
                                     !state.is_for_cursor};
  std::vector<SlotAssignment> assignments;
  for (const ExpressionPtr& key : keys)
    node.keys.push_back(assign_to_slot(state, key, assignments));
  Path path = add_projection(std::move(input), std::move(assignments));
  node.input = path.plan;
  path.total_cost += path.rows * (is_input_grouped ? kExpressionCost : kHashProbeCost);
  path.rows = estimate_group_count(state, keys, path.rows);
  return attach_plan(path, std::move(node));
}

}  // namespace holdfast::sql
