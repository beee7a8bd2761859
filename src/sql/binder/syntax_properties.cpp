// The functions of expression_binder.h that read only the syntax tree.

#include <algorithm>

#include "common/overloaded.h"
#include "sql/binder/expression_binder.h"

namespace holdfast::sql {
namespace {

struct DerivedName {
  std::string name = "?column?";
  bool is_strong = false;  // A cast or a CASE keeps a strong name and replaces any other.
};

DerivedName derive_name(const ast::Expression& expression);

DerivedName derive_query_name(const ast::Query& query) {
  if (const auto* operation = std::get_if<ast::SetOperation>(&query.body)) {
    return derive_query_name(*operation->left);
  }
  const auto* select = std::get_if<ast::Select>(&query.body);
  if (select == nullptr || select->items.empty()) return {"column1", true};
  const ast::SelectItem& item = select->items.front();
  return {item.alias.empty() ? derive_name(*item.expression).name : item.alias, true};
}

DerivedName derive_subquery_name(const ast::Subquery& subquery) {
  switch (subquery.kind) {
    case ast::Subquery::Kind::kExists:
      return {"exists", true};
    case ast::Subquery::Kind::kArray:
      return {"array", true};
    case ast::Subquery::Kind::kScalar:
      return derive_query_name(*subquery.query);
    default:
      return {};
  }
}

DerivedName derive_name_or_default(const ast::ExpressionPtr& operand, std::string default_name) {
  DerivedName name = operand == nullptr ? DerivedName{} : derive_name(*operand);
  return name.is_strong ? name : DerivedName{std::move(default_name)};
}

DerivedName derive_name(const ast::Expression& expression) {
  return std::visit(
      Overloaded{
          [](const ast::ColumnReference& node) {
            return node.names.empty() ? DerivedName{} : DerivedName{node.names.back(), true};
          },
          [](const ast::FunctionCall& node) { return DerivedName{node.name, true}; },
          [](const ast::KeywordFunction& node) { return DerivedName{node.name, true}; },
          [](const ast::ConditionalFunction& node) {
            constexpr std::array kNames = {"coalesce", "nullif", "greatest", "least"};
            return DerivedName{kNames.at(static_cast<std::size_t>(node.kind)), true};
          },
          [](const ast::Case& node) { return derive_name_or_default(node.default_result, "case"); },
          [](const ast::Cast& node) {
            return derive_name_or_default(node.operand, node.type.name);
          },
          [](const ast::Collate& node) { return derive_name(*node.operand); },
          [](const ast::Subscript& node) { return derive_name(*node.operand); },
          [](const ast::FieldSelection& node) { return DerivedName{node.name, true}; },
          [](const ast::Subquery& node) { return derive_subquery_name(node); },
          [](const ast::ArrayConstructor&) { return DerivedName{"array", true}; },
          [](const ast::RowConstructor&) { return DerivedName{"row", true}; },
          [](const auto&) { return DerivedName{}; },
      },
      expression.node);
}

}  // namespace

std::string derive_column_name(const ast::Expression& expression) {
  return derive_name(expression).name;
}

ast::Location get_start_location(const ast::Expression& expression) {
  const ast::Expression* first_operand = std::visit(
      [](const auto& node) -> const ast::Expression* {
        if constexpr (requires { node.left; }) return node.left.get();
        if constexpr (requires { node.operand; }) return node.operand.get();
        if constexpr (requires { node.operands; }) return node.operands.front().get();
        return nullptr;
      },
      expression.node);
  if (first_operand == nullptr) return expression.location;
  const ast::Location operand_location = get_start_location(*first_operand);
  if (expression.location == ast::kNoLocation) return operand_location;
  if (operand_location == ast::kNoLocation) return expression.location;
  return std::min(expression.location, operand_location);
}

}  // namespace holdfast::sql
