#include "sql/ddl/create_table.h"

#include <fmt/format.h>

#include "sql/binder/definition_binder.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/generated_columns.h"
#include "sql/ddl/table_data.h"
#include "sql/resolved/dependencies.h"
#include "sql/types/type_info.h"
#include "txn/system_trees.h"

namespace holdfast::sql {
namespace {

// These two bind `query` while the relations that it names are locked against concurrent DDL.
QueryDescription describe_locked_query(CatalogEditor& editor, const ast::Query& query) {
  QueryDescription description;
  editor.bind_under_locks([&](const BindingContext& context) {
    description = describe_query(query, context);
    for (const ObjectId id : description.relation_ids) {
      lock_table(editor.get_access(), id, LockMode::kAccessShare);
    }
  });
  return description;
}

ViewQuery define_locked_query(CatalogEditor& editor, const ast::Query& query) {
  ViewQuery definition;
  editor.bind_under_locks([&](const BindingContext& context) {
    definition = define_view_query(query, context);
    for (const ObjectId id : collect_dependencies(definition.query).relation_ids) {
      if (id >= kFirstUserTree) lock_table(editor.get_access(), id, LockMode::kAccessShare);
    }
  });
  return definition;
}

void append_query_columns(TableDefinition& table, const std::vector<QueryColumn>& columns,
                          const std::vector<std::string>& names) {
  if (names.size() > columns.size()) {
    throw_sql_error(sqlstate::kSyntaxError, "too many column names were specified");
  }
  for (std::size_t index = 0; index < columns.size(); ++index) {
    append_column(table, index < names.size() ? names[index] : columns[index].name,
                  columns[index].type)
        .set_collation(columns[index].collation);
  }
}

// CREATE OR REPLACE VIEW may only append columns.
void check_view_columns_kept(const std::vector<ColumnDefinition>& old_columns,
                             const TableDefinition& view) {
  constexpr SqlState kInvalid = sqlstate::kInvalidTableDefinition;
  if (view.columns.size() < old_columns.size()) {
    throw_sql_error(kInvalid, "cannot drop columns from view");
  }
  for (const ColumnDefinition& old_column : old_columns) {
    const ColumnDefinition& column = view.get_column(old_column.number);
    if (column.name != old_column.name) {
      throw_sql_error(kInvalid, fmt::format("cannot change name of view column \"{}\" to \"{}\"",
                                            old_column.name, column.name));
    }
    if (column.type_id != old_column.type_id || column.type_modifier != old_column.type_modifier) {
      throw_sql_error(
          kInvalid,
          fmt::format("cannot change data type of view column \"{}\" from {} to {}", column.name,
                      format_type_name(old_column.type_id, old_column.type_modifier),
                      format_type_name(column.type_id, column.type_modifier)));
    }
    if (column.get_collation() != old_column.get_collation()) {
      throw_sql_error(
          kInvalid, fmt::format(R"(cannot change collation of view column "{}" from "{}" to "{}")",
                                column.name, get_collation_name(old_column.get_collation()),
                                get_collation_name(column.get_collation())));
    }
  }
}

}  // namespace

void create_table(CatalogEditor& editor, const ast::CreateTable& statement) {
  const ast::RelationName name = editor.qualify_new_name(statement.name);
  if (editor.is_creation_skipped(name, statement.if_not_exists)) return;
  TableDefinition& table = editor.create_table(name, RelationKind::kTable);
  table.storage_parameters = statement.storage_parameters;
  for (const ast::ColumnDeclaration& column : statement.columns) {
    declare_column(editor, table, column);
  }
  for (const ast::ColumnDeclaration& column : statement.columns) {
    if (!column.generation) continue;
    add_generation(editor, table, table.get_column(column.name).number, *column.generation);
  }
  add_constraints(editor, table, statement.constraints);
}

std::optional<std::uint64_t> create_table_as(CatalogEditor& editor,
                                             const ast::CreateTableAs& statement) {
  const ast::RelationName name = editor.qualify_new_name(statement.name);
  if (editor.is_creation_skipped(name, statement.if_not_exists)) return std::nullopt;
  const QueryDescription description = describe_locked_query(editor, *statement.query);
  TableDefinition& table = editor.create_table(name, RelationKind::kTable);
  append_query_columns(table, description.columns, statement.column_names);
  if (!statement.has_data) return std::nullopt;
  return insert_query_rows(editor, table, statement.query);
}

void create_view(CatalogEditor& editor, const ast::CreateView& statement) {
  const ast::RelationName name = editor.qualify_new_name(statement.name);
  ViewQuery definition = define_locked_query(editor, *statement.query);
  const std::optional<RelationEntry> old_view =
      statement.is_replace ? editor.lock_relation(name, LockMode::kAccessExclusive) : std::nullopt;
  if (old_view && old_view->kind != RelationKind::kView) {
    throw_wrong_kind(old_view->name, RelationKind::kView);
  }
  TableDefinition& view =
      old_view ? editor.edit_table(old_view->id) : editor.create_table(name, RelationKind::kView);
  const std::vector<ColumnDefinition> old_columns = std::exchange(view.columns, {});
  append_query_columns(view, definition.columns, statement.column_names);
  check_view_columns_kept(old_columns, view);
  for (const ColumnDefinition& column : old_columns) {
    view.get_column(column.number).comment = column.comment;
  }
  view.view_query = std::move(definition.query);
}

}  // namespace holdfast::sql
