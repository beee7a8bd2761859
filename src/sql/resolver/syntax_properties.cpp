#include "sql/resolver/syntax_properties.h"

#include <algorithm>
#include <array>

#include "common/overloaded.h"

namespace holdfast::sql {
namespace {

struct DerivedName {
  std::string name = "?column?";
  bool is_strong = false;  // A cast or a CASE keeps a strong name and replaces any other.
};

DerivedName derive_name(const ast::Expression& expression, const SubqueryNames& subquery_names);

DerivedName derive_subquery_name(const ast::Subquery& subquery,
                                 const SubqueryNames& subquery_names) {
  switch (subquery.kind) {
    case ast::Subquery::Kind::kExists:
      return {"exists", true};
    case ast::Subquery::Kind::kArray:
      return {"array", true};
    case ast::Subquery::Kind::kScalar:
      return subquery_names.contains(subquery.query.get())
                 ? DerivedName{subquery_names.at(subquery.query.get()), true}
                 : DerivedName{};
    default:
      return {};
  }
}

DerivedName derive_name_or_default(const ast::ExpressionPtr& operand, std::string default_name,
                                   const SubqueryNames& subquery_names) {
  DerivedName name = operand == nullptr ? DerivedName{} : derive_name(*operand, subquery_names);
  return name.is_strong ? name : DerivedName{std::move(default_name)};
}

DerivedName derive_name(const ast::Expression& expression, const SubqueryNames& subquery_names) {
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
          [&](const ast::Case& node) {
            return derive_name_or_default(node.default_result, "case", subquery_names);
          },
          [&](const ast::Cast& node) {
            return derive_name_or_default(node.operand, node.type.name, subquery_names);
          },
          [&](const ast::Collate& node) { return derive_name(*node.operand, subquery_names); },
          [&](const ast::Subscript& node) { return derive_name(*node.operand, subquery_names); },
          [](const ast::FieldSelection& node) { return DerivedName{node.name, true}; },
          [&](const ast::Subquery& node) { return derive_subquery_name(node, subquery_names); },
          [](const ast::ArrayConstructor&) { return DerivedName{"array", true}; },
          [](const ast::RowConstructor&) { return DerivedName{"row", true}; },
          [](const auto&) { return DerivedName{}; },
      },
      expression.node);
}

}  // namespace

std::string derive_column_name(const ast::Expression& expression,
                               const SubqueryNames& subquery_names) {
  return derive_name(expression, subquery_names).name;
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
