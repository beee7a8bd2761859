#include "sql/planner/constant_operands.h"

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"
#include "sql/planner/condition_order.h"
#include "sql/planner/planner.h"

namespace holdfast::sql {
namespace {

// A check evaluates constant operands and is false. It is null if there are none that can fail.
ExpressionPtr make_check(const ExpressionPtr& expression, bool is_in_branch);

bool is_checked(const ExpressionPtr& expression, bool is_in_branch) {
  return is_constant_operand(*expression) && (!is_in_branch || is_immutable(expression));
}

ExpressionPtr join_checks(ExpressionList checks) {
  std::erase(checks, nullptr);
  return checks.empty() ? nullptr : make_or(checks);
}

// Checks the operands of AND, OR or COALESCE, up to a constant one that decides the result.
ExpressionPtr check_alternatives(const Expression& expression, bool is_in_branch) {
  const ExpressionKind kind = expression.kind;
  ExpressionList steps;
  bool has_check = false;
  for (const ExpressionPtr& argument : expression.arguments) {
    ExpressionPtr step = make_check(argument, is_in_branch);
    has_check |= step != nullptr;
    if (is_checked(argument, is_in_branch)) {
      step = kind == ExpressionKind::kOr
                 ? argument
                 : make_not(kind == ExpressionKind::kAnd ? argument : make_is_null(argument));
    }
    steps.push_back(std::move(step));
    is_in_branch |= kind == ExpressionKind::kCoalesce;
  }
  return has_check ? discard_value(join_checks(std::move(steps))) : nullptr;
}

ExpressionPtr check_case(const ExpressionList& arguments, bool is_in_branch) {
  ExpressionList steps;
  bool has_check = false;
  const auto check_argument = [&](std::size_t index) {
    const ExpressionPtr check = make_check(arguments[index], is_in_branch || index > 0);
    has_check |= check != nullptr;
    return check != nullptr ? check : make_boolean(false);
  };
  for (std::size_t index = 0; index + 1 < arguments.size(); index += 2) {
    const ExpressionPtr condition_check = check_argument(index);
    const ExpressionPtr result_check = check_argument(index + 1);
    const bool is_constant = is_checked(arguments[index], is_in_branch || index > 0);
    steps.push_back(is_constant ? arguments[index] : make_or({condition_check, result_check}));
    steps.push_back(is_constant ? result_check : make_boolean(false));
  }
  steps.push_back(check_argument(arguments.size() - 1));
  return has_check ? make_expression(ExpressionKind::kCase, TypeId::kBool, steps) : nullptr;
}

ExpressionPtr make_check(const ExpressionPtr& expression, bool is_in_branch) {
  check_stack_depth();
  const ExpressionList& arguments = expression->arguments;
  if (is_checked(expression, is_in_branch))
    return can_fail(*expression) ? discard_value(expression) : nullptr;
  switch (expression->kind) {
    case ExpressionKind::kAnd:
    case ExpressionKind::kOr:
    case ExpressionKind::kCoalesce:
      return check_alternatives(*expression, is_in_branch);
    case ExpressionKind::kCase:
      return check_case(arguments, is_in_branch);
    case ExpressionKind::kLet:
      // Which operands of the body are reachable may depend on a constant value.
      if (is_constant_operand(*arguments[0])) return make_check(arguments[0], is_in_branch);
      break;
    default:
      break;
  }
  ExpressionList checks;
  if (has_constant_regex(*expression) && !is_in_branch) {
    const ExpressionPtr text = make_constant(Value::from_string(""), arguments[0]->type_id);
    checks.push_back(discard_value(replace_arguments(*expression, {text, arguments[1]})));
  }
  for (const ExpressionPtr& argument : arguments)
    checks.push_back(make_check(argument, is_in_branch));
  return join_checks(std::move(checks));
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
  return make_check(make_and(conditions), /*is_in_branch=*/false);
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

ExpressionPtr make_operand_check(const BoundQuery& query) {
  const ExpressionPtr check = join_checks({check_conditions(query.conditions, query.from.get()),
                                           check_conditions(query.having, nullptr)});
  return check != nullptr ? make_not(check) : nullptr;
}

ExpressionPtr discard_value(ExpressionPtr value) {
  return make_is_null(make_is_null(std::move(value)));
}

}  // namespace holdfast::sql
