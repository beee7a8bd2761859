#include "sql/ddl/object_names.h"

#include <fmt/format.h>

#include "sql/catalog/generated_names.h"

namespace holdfast::sql {

std::string choose_object_name(CatalogEditor& editor, const TableDefinition& table,
                               const std::vector<std::string>& column_names,
                               std::string_view suffix) {
  const std::string column_part = fmt::to_string(fmt::join(column_names, "_"));
  CatalogReader& catalog = editor.open_reader();
  return generate_name(table.name, column_part, suffix, [&](const std::string& name) {
    return has_constraint(table, name) || catalog.find_relation(table.schema, name);
  });
}

void declare_not_null_name(CatalogEditor& editor, TableDefinition& table, std::string_view name) {
  ColumnDefinition* column = table.find_not_null_column(name);
  if (column == nullptr || column->not_null.id != kNoObject) return;
  column->not_null.id = editor.get_access().get_writer().allocate_id();
}

bool has_constraint(const TableDefinition& table, std::string_view name) {
  return table.list_constraints().contains(name);
}

void check_constraint_name_unused(const TableDefinition& table, std::string_view name) {
  if (!has_constraint(table, name)) return;
  throw_sql_error(
      sqlstate::kDuplicateObject,
      fmt::format("constraint \"{}\" for relation \"{}\" already exists", name, table.name));
}

}  // namespace holdfast::sql
