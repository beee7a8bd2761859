#include "sql/catalog/expression_upgrade.h"

#include <algorithm>

#include "sql/catalog/standard_functions.h"
#include "sql/functions/function_registry.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"

namespace holdfast::sql {
namespace {

bool has_locale(std::string_view operator_name) {
  return is_regex_operator(operator_name) || operator_name.ends_with("~~*");
}

}  // namespace

bool is_regex_operator(std::string_view name) {
  return name == "~" || name == "!~" || name == "~*" || name == "!~*";
}

std::string format_with_ascii_locale(const ast::Expression& expression) {
  ast::Expression copy = expression;
  ast::ExpressionPtr* operand = nullptr;
  if (auto* call = std::get_if<ast::FunctionCall>(&copy.node)) {
    for (const Function& function : get_function_registry().find_functions(call->name)) {
      if (function.ascii_variant && function.parameter_types.size() == call->arguments.size()) {
        operand = &call->arguments.front();
      }
    }
  } else if (auto* operation = std::get_if<ast::OperatorCall>(&copy.node)) {
    if (operation->left && has_locale(operation->name)) operand = &operation->left;
  } else if (auto* comparison = std::get_if<ast::ArrayComparison>(&copy.node)) {
    if (has_locale(comparison->operator_name)) operand = &comparison->left;
  }
  if (operand != nullptr) *operand = ast::make_expression(ast::Collate{*operand, "C"});
  return format_expression(copy, [&](const ast::Expression& node) {
    return &node == &copy ? std::nullopt : std::optional(format_with_ascii_locale(node));
  });
}

const ast::ConditionalFunction* find_cross_type_nullif(const ast::Expression& expression) {
  const auto* call = std::get_if<ast::ConditionalFunction>(&expression.node);
  if (call == nullptr || call->kind != ast::ConditionalFunction::Kind::kNullIf) return nullptr;
  const auto is_literal = [](const ast::ExpressionPtr& argument) {
    return std::holds_alternative<ast::Literal>(argument->node);
  };
  return std::ranges::any_of(call->arguments, is_literal) ? nullptr : call;
}

bool may_need_upgrade(const std::string& stored_text) {
  const ast::ExpressionPtr expression = parse_expression(stored_text);
  return format_with_ascii_locale(*expression) != format_expression(*expression);
}

}  // namespace holdfast::sql
