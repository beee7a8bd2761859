#include "sql/binder/condition_normalization.h"

#include <algorithm>
#include <map>

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"
#include "sql/catalog/standard_functions.h"
#include "sql/functions/function_registry.h"

namespace holdfast::sql {
namespace {

bool is_null_constant(const ExpressionPtr& expression) {
  return expression->kind == ExpressionKind::kConstant && expression->constant.is_null();
}

ExpressionPtr fold_null_calls(const ExpressionPtr& expression) {
  check_stack_depth();
  ExpressionList arguments = expression->arguments;
  std::ranges::transform(arguments, arguments.begin(), fold_null_calls);
  if (expression->kind == ExpressionKind::kCall && expression->function->is_strict &&
      std::ranges::any_of(arguments, is_null_constant))
    return make_constant({}, expression->type_id);
  return arguments == expression->arguments ? expression
                                            : replace_arguments(*expression, std::move(arguments));
}

ExpressionPtr negate_comparison(const Expression& comparison) {
  using enum ComparisonKind;
  static const std::map<ComparisonKind, std::string_view> kNegatedNames = {
      {kEqual, "<>"},      {kNotEqual, "="}, {kLess, ">="},
      {kLessOrEqual, ">"}, {kGreater, "<="}, {kGreaterOrEqual, "<"}};
  Expression result = comparison;
  result.function =
      get_function_registry()
          .resolve_operator(kNegatedNames.at(comparison.function->comparison_kind),
                            comparison.argument_types[0], comparison.argument_types[1])
          .function;
  if (comparison.kind == ExpressionKind::kAny) result.kind = ExpressionKind::kAll;
  if (comparison.kind == ExpressionKind::kAll) result.kind = ExpressionKind::kAny;
  return make_expression(std::move(result));
}

// No NOT remains above the result, so NULL counts as false.
ExpressionPtr normalize_operand(const ExpressionPtr& condition, bool is_negated) {
  check_stack_depth();
  if (condition->kind == ExpressionKind::kConstant)
    return make_boolean(!condition->constant.is_null() &&
                        condition->constant.get_bool() != is_negated);
  if (condition->kind == ExpressionKind::kNot)
    return normalize_operand(condition->arguments[0], !is_negated);
  if (condition->kind != ExpressionKind::kAnd && condition->kind != ExpressionKind::kOr) {
    if (!is_negated) return condition;
    const bool is_comparison = condition->function != nullptr &&
                               condition->function->comparison_kind != ComparisonKind::kNone;
    return is_comparison ? negate_comparison(*condition) : make_not(condition);
  }
  const bool is_or = (condition->kind == ExpressionKind::kOr) != is_negated;
  ExpressionList operands;
  for (const ExpressionPtr& argument : condition->arguments) {
    ExpressionPtr operand = normalize_operand(argument, is_negated);
    if (operand->kind != ExpressionKind::kConstant) {
      operands.push_back(std::move(operand));
    } else if (operand->constant.get_bool() == is_or) {
      return operand;
    }
  }
  return is_or ? make_or(operands) : make_and(operands);
}

}  // namespace

ExpressionPtr normalize_condition(const ExpressionPtr& condition) {
  return normalize_operand(fold_null_calls(condition), /*is_negated=*/false);
}

}  // namespace holdfast::sql
