#include "sql/ddl/columns.h"

#include <fmt/format.h>

#include "sql/binder/coercion.h"
#include "sql/catalog/enums.h"
#include "sql/ddl/sequence_ddl.h"
#include "sql/executor/evaluator.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/types/type_info.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMaxColumnCount = 1600;

std::optional<TypeId> find_serial_type(const ast::TypeName& type) {
  if (type.is_array || !type.modifiers.empty() || !type.schema.empty()) return std::nullopt;
  if (type.name == "smallserial" || type.name == "serial2") return TypeId::kInt2;
  if (type.name == "serial" || type.name == "serial4") return TypeId::kInt4;
  if (type.name == "bigserial" || type.name == "serial8") return TypeId::kInt8;
  return std::nullopt;
}

}  // namespace

ColumnDefinition& append_column(TableDefinition& table, const std::string& name,
                                ResolvedType type) {
  if (table.find_column(name) != nullptr) {
    throw_sql_error(sqlstate::kDuplicateColumn,
                    fmt::format("column \"{}\" specified more than once", name));
  }
  if (table.columns.size() == kMaxColumnCount) {
    throw_sql_error(sqlstate::kTooManyColumns,
                    fmt::format("tables can have at most {} columns", kMaxColumnCount));
  }
  check_column_type(name, type.type_id);
  const auto number = static_cast<ColumnNumber>(table.columns.size() + 1);
  return table.columns.emplace_back(
      ColumnDefinition{name, number, type.type_id, type.type_modifier});
}

ColumnNumber declare_column(CatalogEditor& editor, TableDefinition& table,
                            const ast::ColumnDeclaration& declaration) {
  const std::optional<TypeId> serial_type = find_serial_type(declaration.type);
  if (serial_type &&
      (declaration.default_value || declaration.identity || declaration.generation)) {
    throw_sql_error(
        sqlstate::kSyntaxError,
        fmt::format("multiple default values specified for column \"{}\" of table \"{}\"",
                    declaration.name, table.name));
  }
  ColumnDefinition& column =
      append_column(table, declaration.name,
                    serial_type ? ResolvedType{*serial_type}
                                : resolve_type_name(declaration.type, editor.open_reader()));
  if (!declaration.collation.empty())
    set_column_collation(editor, table.id, column, declaration.collation);
  column.is_not_null = declaration.is_not_null || serial_type;
  if (serial_type) {
    create_column_sequence(editor, table, column.number, {}, IdentityKind::kNone);
  } else if (const auto& identity = declaration.identity) {
    create_column_sequence(editor, table, column.number, identity->options, identity->kind);
  } else {
    set_column_default(editor, column, declaration.default_value);
  }
  return column.number;
}

StandaloneExpression bind_default(CatalogEditor& editor, const ColumnDefinition& column,
                                  const ast::Expression& expression) {
  return bind_standalone_expression(expression,
                                    {.construct = "DEFAULT expressions",
                                     .target_type = column.type_id,
                                     .target_modifier = column.type_modifier,
                                     .target_column_name = column.name},
                                    editor.open_binding_context());
}

void set_column_default(CatalogEditor& editor, ColumnDefinition& column,
                        const ast::ExpressionPtr& expression) {
  column.default_expression.clear();
  if (!expression) return;
  const auto* literal = std::get_if<ast::Literal>(&expression->node);
  if (literal != nullptr && literal->kind == ast::Literal::Kind::kNull) return;
  const StandaloneExpression bound = bind_default(editor, column, *expression);
  column.default_id = editor.get_access().allocate_id();
  ast::Expression stored = *expression;
  // As in PostgreSQL, an untyped string keeps its type if that of the column changes. The fields of
  // an interval type are part of how it reads the string.
  if (literal != nullptr && literal->kind == ast::Literal::Kind::kString) {
    ast::Cast cast{expression, make_stored_type_name(column.type_id, editor.open_reader())};
    if (column.type_id == TypeId::kInterval) {
      const Value value = evaluate_standalone_expression(bound, editor.get_context());
      cast.operand = ast::make_expression(
          ast::Literal{literal->kind, format_text_value(column.type_id, value, {})});
    }
    stored.node = std::move(cast);
  }
  column.default_expression = editor.store_expression(stored, bound.record);
}

void check_column_name_unused(const TableDefinition& table, std::string_view name) {
  if (table.find_column(name) == nullptr) return;
  throw_sql_error(sqlstate::kDuplicateColumn,
                  fmt::format("column \"{}\" of relation \"{}\" already exists", name, table.name));
}

void check_column_type(std::string_view column_name, TypeId type) {
  const TypeCategory category = get_type_info(type).category;
  if (category != TypeCategory::kPseudo && category != TypeCategory::kUnknown) return;
  throw_sql_error(
      sqlstate::kInvalidTableDefinition,
      fmt::format("column \"{}\" has pseudo-type {}", column_name, format_type_name(type)));
}

void set_column_collation(CatalogEditor& editor, ObjectId table_id, const ColumnDefinition& column,
                          const std::string& collation) {
  if (!collation.empty()) check_collatable(column.type_id);
  std::vector<ColumnNumber> numbers = editor.open_reader().list_ascii_columns(table_id);
  const bool was_ascii = std::erase(numbers, column.number) > 0;
  if (was_ascii == ast::is_ascii_collation(collation)) return;
  if (!was_ascii) numbers.push_back(column.number);
  editor.get_access().put_entry(kCatalogTree, make_ascii_columns_key(table_id),
                                encode_value(numbers));
}

}  // namespace holdfast::sql
