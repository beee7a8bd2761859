#include "sql/planner/condition_order.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "common/fiber.h"
#include "common/overloaded.h"
#include "sql/planner/constant_operands.h"
#include "sql/planner/prefilters.h"
#include "sql/planner/query_simplifier.h"

namespace holdfast::sql {
namespace {

// These lists keep the usual index conditions usable through any view. An omission is safe.
constexpr auto kTotalFunctionNames = std::to_array<std::string_view>(
    {"lower", "upper", "length", "btrim", "->", "->>", "@>", "<@", "&&", "?"});
// A pattern that ends with the escape character fails only on a text that matches the rest.
constexpr auto kLikeOperatorNames = std::to_array<std::string_view>({"~~", "!~~", "~~*", "!~~*"});

bool is_total_conversion(TypeId source, TypeId target) {
  using enum TypeId;
  if (source == kInt2 || source == kInt4) return target == kNumeric || target == kFloat8;
  if (source == kTimestamp || source == kTimestampTz) return target == kDate;
  return source == kBpchar && target == kText;
}

bool is_total_call(const Expression& call) {
  const Function& function = *call.function;
  if (std::ranges::count(kLikeOperatorNames, function.name) > 0) {
    const Expression& pattern = *call.arguments[1];
    return call.kind == ExpressionKind::kCall && pattern.kind == ExpressionKind::kConstant &&
           (pattern.constant.is_null() || !pattern.constant.get_string().ends_with('\\'));
  }
  return function.comparison_kind != ComparisonKind::kNone ||
         std::ranges::count(kTotalFunctionNames, function.name) > 0 ||
         (call.arguments.size() == 1 && is_total_conversion(call.argument_types[0], call.type_id));
}

bool can_node_fail(const Expression& node) {
  return node.kind == ExpressionKind::kSubquery ||
         (node.function != nullptr && !is_total_call(node));
}

using FailureTest = bool (*)(const Expression&);

bool can_any_fail(const ExpressionList& expressions, FailureTest test) {
  return std::ranges::any_of(expressions, [&](const ExpressionPtr& value) { return test(*value); });
}

bool can_relation_fail(const Relation& relation, const Relation* view, FailureTest test_condition) {
  check_stack_depth();
  const auto test_input = [&](const RelationPtr& input) {
    return can_relation_fail(*input, view, test_condition);
  };
  const auto test_node = Overloaded{
      [](const TableRelation&) { return false; },
      [](const ValuesNode& node) {
        return std::ranges::any_of(
            node.rows, [](const ExpressionList& row) { return can_any_fail(row, can_fail); });
      },
      [&](const QueryRelation& node) {
        const BoundQuery& query = *node.query;
        return !can_flatten_query(query) || can_any_fail(query.outputs, can_fail) ||
               can_any_fail(query.conditions, can_fail) ||
               can_relation_fail(*query.from, view, can_fail);
      },
      [&](const InnerJoin& node) {
        return can_any_fail(node.conditions, test_condition) ||
               std::ranges::any_of(node.inputs, test_input);
      },
      [&](const OuterJoin& node) {
        return can_any_fail(node.conditions, test_condition) || test_input(node.left) ||
               test_input(node.right);
      },
      [](const auto&) { return true; },
  };
  return &relation != view && std::visit(test_node, relation.node);
}

}  // namespace

bool can_fail(const Expression& expression) {
  check_stack_depth();
  return !is_error_guard(expression) &&
         (can_node_fail(expression) || can_any_fail(expression.arguments, can_fail));
}

bool can_fail_on_row(const Expression& expression) {
  check_stack_depth();
  if (is_error_guard(expression) || is_constant_operand(expression)) return false;
  if (can_node_fail(expression) && !has_constant_regex(expression)) return true;
  const std::size_t checked_count = count_checked_arguments(expression);
  for (std::size_t index = 0; index < expression.arguments.size(); ++index) {
    const Expression& argument = *expression.arguments[index];
    if (index < checked_count ? can_fail_on_row(argument) : can_fail(argument)) return true;
  }
  return false;
}

bool can_join_fail(const BoundQuery& query, const Relation* view) {
  return can_any_fail(query.conditions, can_fail_on_row) ||
         can_relation_fail(*query.from, view, can_fail_on_row);
}

bool is_condition_barrier(const BoundQuery& query) {
  if (!query.has_view_rows) return false;
  ExpressionList conditions = query.conditions;
  const Relation* relation = query.from.get();
  while (const auto* join = std::get_if<InnerJoin>(&relation->node)) {
    if (join->inputs.size() > 1) return true;
    conditions.insert(conditions.end(), join->conditions.begin(), join->conditions.end());
    relation = join->inputs.front().get();
  }
  const auto* set_operation = std::get_if<SetRelation>(&relation->node);
  if (!query.having.empty() || std::holds_alternative<OuterJoin>(relation->node) ||
      (set_operation != nullptr && set_operation->kind != ast::SetOperation::Kind::kUnion)) {
    return true;
  }
  if (!std::holds_alternative<TableRelation>(relation->node)) return !conditions.empty();
  return std::ranges::any_of(conditions, [](const ExpressionPtr& condition) {
    return condition->has_subquery || condition->is_volatile();
  });
}

bool has_locked_table(const Relation& relation) {
  check_stack_depth();
  return std::visit(
      Overloaded{
          [](const TableRelation& node) { return node.lock.has_value(); },
          [](const QueryRelation& node) {
            return !node.query->has_locking_clause && has_locked_table(*node.query->from);
          },
          [](const InnerJoin& node) {
            return std::ranges::any_of(
                node.inputs, [](const RelationPtr& input) { return has_locked_table(*input); });
          },
          [](const OuterJoin& node) {
            return has_locked_table(*node.left) || has_locked_table(*node.right);
          },
          [](const auto&) { return false; },
      },
      relation.node);
}

}  // namespace holdfast::sql
