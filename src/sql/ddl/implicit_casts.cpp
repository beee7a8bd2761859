#include "sql/ddl/implicit_casts.h"

#include <algorithm>
#include <set>

#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// Returns the operand that `parent` takes as it is, or null.
const ast::Expression* find_unconverted_operand(const ast::Expression& parent) {
  if (const auto* cast = std::get_if<ast::Cast>(&parent.node)) return cast->operand.get();
  if (const auto* test = std::get_if<ast::ValueTest>(&parent.node)) return test->operand.get();
  const auto* call = std::get_if<ast::FunctionCall>(&parent.node);
  // The field of EXTRACT is a keyword.
  const bool is_extract = call != nullptr && call->has_special_syntax && call->name == "extract";
  return is_extract ? call->arguments.front().get() : nullptr;
}

void add_casts(CatalogEditor& editor, const TableDefinition& table,
               const std::map<ColumnNumber, TypeId>& new_types, std::string& stored_text) {
  if (stored_text.empty()) return;
  // Unlike parse_expression(), this gives the literals their locations.
  const std::vector<ParsedStatement> statements = parse_statements("SELECT " + stored_text);
  const ast::Query& query = *std::get<ast::QueryPtr>(statements.at(0).statement.node);
  const ast::Expression& expression = *std::get<ast::Select>(query.body).items.at(0).expression;
  const StandaloneExpression bound =
      bind_standalone_expression(expression, {.construct = "stored expressions", .table = &table},
                                 editor.open_binding_context());
  if (std::ranges::none_of(bound.referenced_columns,
                           [&](ColumnNumber number) { return new_types.contains(number); })) {
    return;
  }
  const auto find_cast_type = [&](const ast::Expression& node) -> std::optional<TypeId> {
    if (const auto* reference = std::get_if<ast::ColumnReference>(&node.node)) {
      const ColumnDefinition& column = table.get_column(reference->names.back());
      const bool stops_being_text =
          column.type_id == TypeId::kVarchar && new_types.contains(column.number) &&
          get_type_info(new_types.at(column.number)).category != TypeCategory::kString;
      return stops_being_text ? std::optional(TypeId::kText) : std::nullopt;
    }
    const auto type = bound.record.literal_types.find(node.location);
    if (!std::holds_alternative<ast::Literal>(node.node) ||
        type == bound.record.literal_types.end() ||
        get_type_info(type->second).category == TypeCategory::kPseudo) {
      return std::nullopt;
    }
    return type->second;
  };
  std::set<const ast::Expression*> unconverted_operands;
  stored_text =
      format_expression(expression, [&](const ast::Expression& node) -> std::optional<std::string> {
        unconverted_operands.insert(find_unconverted_operand(node));
        const std::optional<TypeId> type = find_cast_type(node);
        if (!type || unconverted_operands.contains(&node)) return std::nullopt;
        return format_expression({ast::Cast{std::make_shared<const ast::Expression>(node),
                                            make_stored_type_name(*type, editor.open_reader())}});
      });
}

}  // namespace

void make_casts_explicit(CatalogEditor& editor, TableDefinition& table,
                         const std::map<ColumnNumber, TypeId>& new_types) {
  for (CheckDefinition& check : table.checks) add_casts(editor, table, new_types, check.expression);
  for (IndexDefinition& index : table.indexes) {
    add_casts(editor, table, new_types, index.predicate);
    for (IndexKey& key : index.keys) add_casts(editor, table, new_types, key.expression);
  }
}

}  // namespace holdfast::sql
