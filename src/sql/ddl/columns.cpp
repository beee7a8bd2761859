#include "sql/ddl/columns.h"
#include <algorithm>

#include <fmt/format.h>

#include "sql/binder/definition_binder.h"
#include "sql/binder/domain_lowering.h"
#include "sql/ddl/object_names.h"
#include "sql/ddl/sequence_ddl.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMaxColumnCount = 1600;

// PostgreSQL could not restore the dump of such a table.
void reject_system_column_name(const TableDefinition& table, std::string_view name) {
  if (table.kind != RelationKind::kTable || !is_system_column_name(name)) return;
  throw_sql_error(sqlstate::kDuplicateColumn,
                  fmt::format("column name \"{}\" conflicts with a system column name", name));
}

}  // namespace

std::optional<TypeId> find_serial_type(const ast::TypeName& type) {
  if (type.is_array || !type.modifiers.empty() || !type.schema.empty()) return std::nullopt;
  if (type.name == "smallserial" || type.name == "serial2") return TypeId::kInt2;
  if (type.name == "serial" || type.name == "serial4") return TypeId::kInt4;
  if (type.name == "bigserial" || type.name == "serial8") return TypeId::kInt8;
  return std::nullopt;
}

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
  reject_system_column_name(table, name);
  check_column_type(name, type.type_id);
  const auto number = static_cast<ColumnNumber>(table.columns.size() + 1);
  return table.columns.emplace_back(ColumnDefinition{.name = name,
                                                     .number = number,
                                                     .type_id = type.type_id,
                                                     .type_modifier = type.type_modifier,
                                                     .domain_id = type.domain_id});
}

ResolvedType resolve_column_type(CatalogEditor& editor, const ast::TypeName& type) {
  const std::optional<TypeId> serial_type = find_serial_type(type);
  return serial_type ? ResolvedType{*serial_type}
                     : resolve_type_or_domain(type, editor.open_reader());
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
      append_column(table, declaration.name, resolve_column_type(editor, declaration.type));
  set_column_collation(column, declaration.collation);
  if (column.domain_id != kNoObject && declaration.collation.empty()) {
    column.set_collation(
        editor.open_reader().find_table(column.domain_id)->columns[0].get_collation());
  }
  column.is_not_null = declaration.is_not_null || serial_type;
  if (!declaration.not_null_name.empty()) {
    check_constraint_name_unused(table, declaration.not_null_name);
    column.not_null = {editor.get_access().get_writer().allocate_id(), declaration.not_null_name};
  }
  if (serial_type) {
    create_column_sequence(editor, table, column.number, {}, IdentityKind::kNone);
  } else if (const auto& identity = declaration.identity) {
    create_column_sequence(editor, table, column.number, identity->options, identity->kind);
  } else {
    set_column_default(editor, column, declaration.default_value);
  }
  if (table.kind == RelationKind::kDomain) {
    column.default_expression = find_effective_default(column, editor.open_reader());
    detach_domain_default(editor, column);
  }
  return column.number;
}

ExpressionOptions make_default_options(const ColumnDefinition& column) {
  return {.construct = "DEFAULT expressions",
          .target_type = column.type_id,
          .target_modifier = column.type_modifier,
          .target_column_name = column.name};
}

void set_column_default(CatalogEditor& editor, ColumnDefinition& column,
                        const ast::ExpressionPtr& expression) {
  column.default_expression = {};
  if (!expression) return;
  const auto* literal = std::get_if<ast::Literal>(&expression->node);
  if (literal != nullptr && literal->kind == ast::Literal::Kind::kNull &&
      column.domain_id == kNoObject)
    return;
  column.default_expression =
      editor.define_locked_expression(*expression, make_default_options(column));
  column.default_id = editor.get_access().get_writer().allocate_id();
}

void detach_domain_default(CatalogEditor& editor, ColumnDefinition& column) {
  if (column.domain_id != kNoObject && column.default_id == kNoObject)
    column.default_id = editor.get_access().get_writer().allocate_id();
}

void drop_not_null(const TableDefinition& table, ColumnDefinition& column) {
  if (column.identity != IdentityKind::kNone) {
    throw_sql_error(sqlstate::kSyntaxError,
                    fmt::format(R"(column "{}" of relation "{}" is an identity column)",
                                column.name, table.name));
  }
  const IndexDefinition* primary_key = table.find_primary_key();
  if (primary_key != nullptr &&
      std::ranges::count(primary_key->referenced_columns, column.number) != 0) {
    throw_sql_error(sqlstate::kInvalidTableDefinition,
                    fmt::format("column \"{}\" is in a primary key", column.name));
  }
  if (const IndexDefinition* index = table.find_index(table.replica_identity_index_id);
      index != nullptr && std::ranges::count(index->referenced_columns, column.number) != 0) {
    throw_sql_error(sqlstate::kInvalidTableDefinition,
                    fmt::format("column \"{}\" is in index used as replica identity", column.name));
  }
  column.is_not_null = false;
  column.not_null = {};
}

void check_column_name_unused(const TableDefinition& table, std::string_view name) {
  reject_system_column_name(table, name);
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

void set_column_collation(ColumnDefinition& column, std::string_view collation_name) {
  if (!collation_name.empty()) check_collatable(column.type_id);
  column.set_collation(find_collation(collation_name).value_or(get_type_collation(column.type_id)));
}

}  // namespace holdfast::sql
