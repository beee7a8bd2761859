#include "sql/planner/constant_operands.h"

#include <algorithm>
#include <array>
#include <span>
#include <string_view>
#include <utility>

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"
#include "sql/planner/condition_order.h"

namespace holdfast::sql {
namespace {

// A check evaluates constant operands and is false. It is null if there are none that can fail.
ExpressionPtr make_check(const ExpressionPtr& expression);

ExpressionPtr join_checks(ExpressionList checks) {
  std::erase(checks, nullptr);
  return checks.empty() ? nullptr : make_or(checks);
}

// Returns whether a constant operand may decide `condition` without its columns.
bool has_constant_guard(const Expression& condition) {
  check_stack_depth();
  return condition.function == nullptr &&
         std::ranges::any_of(condition.arguments, [](const ExpressionPtr& argument) {
           return is_constant_operand(*argument) ? argument->type_id == TypeId::kBool
                                                 : has_constant_guard(*argument);
         });
}

ExpressionPtr make_check(const ExpressionPtr& expression) {
  check_stack_depth();
  if (is_constant_operand(*expression))
    return can_fail(*expression) ? discard_value(expression) : nullptr;
  const ExpressionList& arguments = expression->arguments;
  const ExpressionKind kind = expression->kind;
  ExpressionList steps;
  if (has_constant_regex(*expression)) {
    const ExpressionPtr text = make_constant(Value::from_string(""), arguments[0]->type_id);
    return join_checks({discard_value(replace_arguments(*expression, {text, arguments[1]})),
                        make_check(arguments[0])});
  }
  bool has_check = false;
  for (const ExpressionPtr& argument :
       std::span(arguments).first(count_checked_arguments(*expression))) {
    steps.push_back(make_check(argument));
    has_check |= steps.back() != nullptr;
    // A constant operand that decides AND or OR ends the check.
    if (is_constant_operand(*argument) && kind == ExpressionKind::kOr) steps.back() = argument;
    if (is_constant_operand(*argument) && kind == ExpressionKind::kAnd)
      steps.back() = make_not(argument);
  }
  if (!has_check) return nullptr;
  const ExpressionPtr check = join_checks(std::move(steps));
  return kind == ExpressionKind::kAnd || kind == ExpressionKind::kOr ? discard_value(check) : check;
}

ExpressionPtr check_conditions(ExpressionList conditions, const Relation* from) {
  check_stack_depth();
  ExpressionList input_checks;
  if (const auto* join = from != nullptr ? std::get_if<InnerJoin>(&from->node) : nullptr) {
    conditions.insert(conditions.end(), join->conditions.begin(), join->conditions.end());
    for (const RelationPtr& input : join->inputs)
      input_checks.push_back(check_conditions({}, input.get()));
  } else if (const auto* outer = from != nullptr ? std::get_if<OuterJoin>(&from->node) : nullptr) {
    input_checks = {check_conditions({}, outer->left.get()),
                    check_conditions(outer->conditions, outer->right.get())};
  }
  if (ExpressionPtr check = join_checks(std::move(input_checks)))
    conditions.push_back(make_expression(ExpressionKind::kNot, TypeId::kBool, {std::move(check)}));
  return make_check(make_and(conditions));
}

}  // namespace

bool is_constant_operand(const Expression& expression) {
  return !expression.has_slot && !expression.has_subquery && !expression.is_volatile();
}

bool has_constant_regex(const Expression& expression) {
  constexpr auto kOperatorNames = std::to_array<std::string_view>({"~", "!~", "~*", "!~*"});
  return expression.kind == ExpressionKind::kCall && expression.arguments.size() == 2 &&
         std::ranges::count(kOperatorNames, expression.function->name) > 0 &&
         is_constant_operand(*expression.arguments[1]);
}

std::size_t count_checked_arguments(const Expression& expression) {
  const ExpressionList& arguments = expression.arguments;
  const ExpressionKind kind = expression.kind;
  if (kind == ExpressionKind::kCase || kind == ExpressionKind::kCoalesce ||
      (kind == ExpressionKind::kLet && is_constant_operand(*arguments[0]))) {
    return 1;
  }
  for (std::size_t index = 0; kind == ExpressionKind::kOr && index < arguments.size(); ++index) {
    if (!is_constant_operand(*arguments[index]) && has_constant_guard(*arguments[index]))
      return index + 1;
  }
  return arguments.size();
}

ExpressionPtr make_operand_check(const BoundQuery& query) {
  const ExpressionPtr check = join_checks({check_conditions(query.conditions, query.from.get()),
                                           check_conditions(query.having, nullptr)});
  return check != nullptr ? make_not(check) : nullptr;
}

ExpressionPtr discard_value(ExpressionPtr value) {
  return make_is_null(make_is_null(std::move(value)));
}

}  // namespace holdfast::sql
