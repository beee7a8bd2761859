#include "sql/planner/condition_order.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "common/fiber.h"
#include "common/overloaded.h"
#include "sql/planner/prefilters.h"

namespace holdfast::sql {
namespace {

// These lists keep the usual index conditions usable through any view. An omission is safe.
constexpr auto kTotalFunctionNames = std::to_array<std::string_view>(
    {"lower", "upper", "length", "btrim", "->", "->>", "@>", "<@", "&&", "?"});
// Only the second argument can be invalid.
constexpr auto kRegexOperatorNames = std::to_array<std::string_view>({"~", "!~", "~*", "!~*"});
// A pattern that ends with the escape character fails only on a text that matches the rest.
constexpr auto kLikeOperatorNames = std::to_array<std::string_view>({"~~", "!~~", "~~*", "!~~*"});

bool reads_row(const Expression& expression, const SlotSet* slots) {
  return slots != nullptr ? reads_any_slot(expression, *slots) : expression.has_slot;
}

bool is_total_conversion(TypeId source, TypeId target) {
  using enum TypeId;
  if (source == kInt2 || source == kInt4) return target == kNumeric || target == kFloat8;
  if (source == kTimestamp || source == kTimestampTz) return target == kDate;
  return source == kBpchar && target == kText;
}

bool is_total_call(const Expression& call, const SlotSet* slots) {
  const Function& function = *call.function;
  if (std::ranges::count(kLikeOperatorNames, function.name) > 0) {
    const Expression& pattern = *call.arguments[1];
    return call.kind == ExpressionKind::kCall && pattern.kind == ExpressionKind::kConstant &&
           (pattern.constant.is_null() || !pattern.constant.get_string().ends_with('\\'));
  }
  if (std::ranges::count(kRegexOperatorNames, function.name) > 0) {
    return !reads_row(*call.arguments[1], slots);
  }
  return function.comparison_kind != ComparisonKind::kNone ||
         std::ranges::count(kTotalFunctionNames, function.name) > 0 ||
         (call.arguments.size() == 1 && is_total_conversion(call.argument_types[0], call.type_id));
}

}  // namespace

bool can_fail_on_row(const Expression& expression, const SlotSet* slots) {
  check_stack_depth();
  if (!expression.has_slot || is_error_guard(expression)) return false;
  if (expression.kind == ExpressionKind::kSubquery ||
      (expression.function != nullptr && !is_total_call(expression, slots))) {
    return reads_row(expression, slots);
  }
  // The body reads the stored value through a slot of its own.
  if (expression.kind == ExpressionKind::kLet && reads_row(*expression.arguments[0], slots))
    slots = nullptr;
  return std::ranges::any_of(expression.arguments, [&](const ExpressionPtr& argument) {
    return can_fail_on_row(*argument, slots);
  });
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
