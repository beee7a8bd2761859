#include "sql/resolved/redundant_casts.h"

#include <utility>

#include "common/fiber.h"

namespace holdfast::sql {

bool is_redundant_cast(const ResolvedExpression& expression) {
  const auto* cast = expression.find_node<resolved::Cast>();
  if (cast == nullptr || !cast->is_explicit || cast->domain_id != kNoObject ||
      !cast->field_numbers.empty())
    return false;
  const ValueType& source = expression.arguments[0]->type;
  return source.id == expression.type.id && source.modifier == expression.type.modifier;
}

ResolvedPtr remove_redundant_casts(const ResolvedPtr& expression) {
  if (expression == nullptr) return nullptr;
  check_stack_depth();
  if (is_redundant_cast(*expression)) return remove_redundant_casts(expression->arguments[0]);
  ResolvedExpression result = *expression;
  for (ResolvedPtr& argument : result.arguments) argument = remove_redundant_casts(argument);
  if (auto* subscript = std::get_if<resolved::Subscript>(&result.node)) {
    for (resolved::SubscriptDimension& dimension : subscript->dimensions) {
      dimension.lower = remove_redundant_casts(dimension.lower);
      dimension.upper = remove_redundant_casts(dimension.upper);
    }
  }
  return std::make_shared<const ResolvedExpression>(std::move(result));
}

}  // namespace holdfast::sql
