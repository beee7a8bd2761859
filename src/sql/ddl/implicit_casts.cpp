#include "sql/ddl/implicit_casts.h"

#include <algorithm>

#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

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
  stored_text =
      format_expression(expression, [&](const ast::Expression& node) -> std::optional<std::string> {
        const auto* cast = std::get_if<ast::Cast>(&node.node);
        if (cast != nullptr && find_cast_type(*cast->operand)) return format_expression(node);
        const std::optional<TypeId> type = find_cast_type(node);
        if (!type) return std::nullopt;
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
