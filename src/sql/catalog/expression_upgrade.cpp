#include "sql/catalog/expression_upgrade.h"

#include <algorithm>
#include <set>

#include "sql/catalog/standard_functions.h"
#include "sql/functions/function_registry.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"
#include "sql/regex/re2_translation.h"

namespace holdfast::sql {
namespace {

bool is_regex_operator(std::string_view name) {
  return name == "~" || name == "!~" || name == "~*" || name == "!~*";
}

bool has_locale(std::string_view operator_name) {
  return is_regex_operator(operator_name) || operator_name.ends_with("~~*");
}

// Returns the operand that is a regular expression, or null.
const ast::Expression* find_pattern_operand(const ast::Expression& expression) {
  if (const auto* operation = std::get_if<ast::OperatorCall>(&expression.node)) {
    return operation->left && is_regex_operator(operation->name) ? operation->right.get() : nullptr;
  }
  const auto* call = std::get_if<ast::FunctionCall>(&expression.node);
  if (call == nullptr || call->arguments.size() < 2) return nullptr;
  const bool has_pattern = call->name.starts_with("regexp_") ||
                           (call->name == "substring" && call->arguments.size() == 2);
  return has_pattern ? call->arguments[1].get() : nullptr;
}

}  // namespace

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
  bool has_nullif = false;
  const std::string text = format_expression(*expression, [&](const ast::Expression& node) {
    has_nullif |= find_cross_type_nullif(node) != nullptr;
    return std::nullopt;
  });
  return has_nullif || format_with_ascii_locale(*expression) != text;
}

std::string translate_re2_patterns(const std::string& stored_text) {
  if (stored_text.empty()) return stored_text;
  std::set<const ast::Expression*> patterns;
  bool is_changed = false;
  const auto translate_node = [&](const ast::Expression& node) -> std::optional<std::string> {
    patterns.insert(find_pattern_operand(node));
    if (!patterns.contains(&node)) return std::nullopt;
    if (const auto* cast = std::get_if<ast::Cast>(&node.node)) patterns.insert(cast->operand.get());
    const auto* literal = std::get_if<ast::Literal>(&node.node);
    if (literal == nullptr) return std::nullopt;
    const std::string pattern = regex::translate_re2_pattern(literal->text);
    if (pattern == literal->text) return std::nullopt;
    is_changed = true;
    return format_string_literal(pattern);
  };
  const std::string text = format_expression(*parse_expression(stored_text), translate_node);
  return is_changed ? text : stored_text;
}

}  // namespace holdfast::sql
