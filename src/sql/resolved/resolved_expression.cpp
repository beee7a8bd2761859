#include "sql/resolved/resolved_expression.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/fiber.h"
#include "common/sql_error.h"
#include "sql/catalog/standard_functions.h"
#include "sql/functions/function_registry.h"

namespace holdfast::sql {

ResolvedPtr make_resolved(resolved::ExpressionNode node, ValueType type, ResolvedList arguments,
                          ast::Location location) {
  return std::make_shared<const ResolvedExpression>(
      ResolvedExpression{std::move(node), std::move(type), std::move(arguments), location});
}

const ResolvedPtr& strip_implicit_casts(const ResolvedPtr& expression) {
  const auto* cast = expression->find_node<resolved::Cast>();
  return cast != nullptr && !cast->is_explicit ? strip_implicit_casts(expression->arguments[0])
                                               : expression;
}

ast::Location get_start_location(const ResolvedExpression& expression) {
  ast::Location location = expression.location;
  for (const ResolvedExpression* node = &expression; !node->arguments.empty();) {
    node = node->arguments.front().get();
    if (node->location == ast::kNoLocation) continue;
    location = location == ast::kNoLocation ? node->location : std::min(location, node->location);
  }
  return location;
}

const Function& get_function(FunctionId function_id) {
  if (const Function* function = get_function_registry().find_function(function_id))
    return *function;
  throw_unsupported(fmt::format("the function with id {}", to_integer(function_id)));
}

const Function& get_callee(const ResolvedExpression& call) {
  return get_function(std::get<resolved::Call>(call.node).function_id);
}

ResolvedPtr apply_ascii_locale(const ResolvedPtr& expression) {
  if (expression == nullptr) return nullptr;
  check_stack_depth();
  ResolvedExpression result = *expression;
  for (ResolvedPtr& argument : result.arguments) argument = apply_ascii_locale(argument);
  if (auto* subscript = std::get_if<resolved::Subscript>(&result.node)) {
    for (resolved::SubscriptDimension& dimension : subscript->dimensions) {
      dimension.lower = apply_ascii_locale(dimension.lower);
      dimension.upper = apply_ascii_locale(dimension.upper);
    }
  }
  FunctionId* function_id = nullptr;
  if (auto* call = std::get_if<resolved::Call>(&result.node)) function_id = &call->function_id;
  if (auto* comparison = std::get_if<resolved::ArrayComparison>(&result.node)) {
    function_id = &comparison->function_id;
  }
  if (function_id != nullptr && get_function(*function_id).ascii_variant != nullptr) {
    *function_id = get_function(*function_id).ascii_variant->id;
    ValueType type = result.arguments.at(0)->type;
    type.collation = {.collation = Collation::kC, .is_explicit = true};
    result.arguments[0] = make_resolved(resolved::Collate{}, type, {result.arguments[0]});
  }
  return std::make_shared<const ResolvedExpression>(std::move(result));
}

}  // namespace holdfast::sql
