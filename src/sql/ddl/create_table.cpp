#include "sql/ddl/create_table.h"

#include <fmt/format.h>

#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/generated_columns.h"
#include "sql/ddl/table_data.h"
#include "sql/parser/parser.h"
#include "sql/planner/planner.h"
#include "sql/system_catalog/view_text.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// Binds `query` while the relations that it names are locked against concurrent DDL.
QueryDescription describe_locked_query(CatalogEditor& editor, const ast::Query& query,
                                       BindingRecord* record = nullptr) {
  QueryDescription description;
  editor.bind_under_locks([&](BindingContext context) {
    if (record != nullptr) *record = {};
    context.record = record;
    description = describe_query(query, context);
    for (const ViewDependency& dependency : description.dependencies) {
      lock_table(editor.get_access(), dependency.table_id, LockMode::kAccessShare);
    }
    if (record == nullptr) return;
    for (const ObjectId id : record->regclass_ids) editor.lock_referenced_relation(id);
    for (const std::string& name : record->schema_names) {
      editor.get_access().lock_key(kCatalogTree, make_schema_key(name), LockMode::kForKeyShare);
    }
  });
  return description;
}

void append_query_columns(TableDefinition& table, const std::vector<ResultColumn>& columns,
                          const std::vector<std::string>& names) {
  if (names.size() > columns.size()) {
    throw_sql_error(sqlstate::kSyntaxError, "too many column names were specified");
  }
  for (std::size_t index = 0; index < columns.size(); ++index) {
    append_column(table, index < names.size() ? names[index] : columns[index].name,
                  {columns[index].type_id, columns[index].type_modifier});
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
  }
}

}  // namespace

void create_table(CatalogEditor& editor, const ast::CreateTable& statement) {
  const ast::RelationName name = editor.qualify_new_name(statement.name);
  if (editor.is_creation_skipped(name, statement.if_not_exists)) return;
  TableDefinition& table = editor.create_table(name, RelationKind::kTable);
  table.set_annotations(table.id, {.storage_parameters = statement.storage_parameters});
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
  for (std::size_t index = 0; index < description.collations.size(); ++index) {
    const Collation collation = description.collations[index];
    if (collation == Collation::kImplicitAscii || collation == Collation::kExplicitAscii) {
      set_column_collation(editor, table.id, table.columns[index], "C");
    }
  }
  if (!statement.has_data) return std::nullopt;
  return insert_query_rows(editor, table, statement.query);
}

void create_view(CatalogEditor& editor, const ast::CreateView& statement) {
  const ast::RelationName name = editor.qualify_new_name(statement.name);
  BindingRecord record;
  const QueryDescription description = describe_locked_query(editor, *statement.query, &record);
  const std::optional<RelationEntry> old_view =
      statement.is_replace ? editor.lock_relation(name, LockMode::kAccessExclusive) : std::nullopt;
  if (old_view && old_view->kind != RelationKind::kView) {
    throw_wrong_kind(old_view->name, RelationKind::kView);
  }
  TableDefinition& view =
      old_view ? editor.edit_table(old_view->id) : editor.create_table(name, RelationKind::kView);
  const std::vector<ColumnDefinition> old_columns = std::exchange(view.columns, {});
  append_query_columns(view, description.columns, statement.column_names);
  check_view_columns_kept(old_columns, view);
  for (const ColumnDefinition& column : old_columns) {
    view.get_column(column.number).comment = column.comment;
  }
  view.view_query = make_stored_view_query(statement, record, editor.open_reader());

  clear_view_dependencies(editor, view);
  view.extension->text.value = {.upgrade = {{.is_complete = true}}};
  for (const ViewDependency& dependency : description.dependencies) {
    if (dependency.table_id < kFirstUserTree) continue;
    view.view_dependencies.push_back(dependency);
    editor.edit_table(dependency.table_id, LockMode::kAccessShare)
        .dependent_view_ids.push_back(view.id);
  }
}

void clear_view_dependencies(CatalogEditor& editor, TableDefinition& view) {
  for (const ViewDependency& dependency : std::exchange(view.view_dependencies, {})) {
    std::erase(editor.edit_table(dependency.table_id, LockMode::kAccessShare).dependent_view_ids,
               view.id);
  }
}

}  // namespace holdfast::sql
