#include "sql/ddl/object_names.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/types/utf8.h"
#include "sql/types/value.h"

namespace holdfast::sql {
namespace {

// Shortens the longer of the first two parts until the name fits.
std::string join_name_parts(std::string_view table_part, std::string_view column_part,
                            std::string_view suffix) {
  const std::string_view separator = column_part.empty() ? "" : "_";
  const std::size_t available_size = kMaxNameSize - suffix.size() - 1 - separator.size();
  std::size_t table_size = table_part.size();
  std::size_t column_size = column_part.size();
  while (table_size + column_size > available_size) {
    --(table_size > column_size ? table_size : column_size);
  }
  return fmt::format("{}{}{}_{}", truncate_utf8(table_part, table_size), separator,
                     truncate_utf8(column_part, column_size), suffix);
}

}  // namespace

std::string choose_object_name(CatalogEditor& editor, const TableDefinition& table,
                               const std::vector<std::string>& column_names,
                               std::string_view suffix) {
  const std::string column_part = fmt::to_string(fmt::join(column_names, "_"));
  CatalogReader& catalog = editor.open_reader();
  for (int number = 0;; ++number) {
    std::string name = join_name_parts(
        table.name, column_part, std::string(suffix) + (number == 0 ? "" : std::to_string(number)));
    if (!has_constraint(table, name) && !catalog.find_relation(table.schema, name)) return name;
  }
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
