#include "sql/catalog/generated_names.h"

#include <fmt/format.h>

#include <set>

#include "sql/types/utf8.h"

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

std::string generate_name(std::string_view table_part, std::string_view column_part,
                          std::string_view suffix,
                          absl::FunctionRef<bool(const std::string&)> is_taken) {
  for (int number = 0;; ++number) {
    std::string name = join_name_parts(
        table_part, column_part, std::string(suffix) + (number == 0 ? "" : std::to_string(number)));
    if (!is_taken(name)) return name;
  }
}

void update_not_null_names(TableDefinition& table) {
  std::set<std::string> taken_names;
  for (const auto& [name, id] : table.list_constraints()) taken_names.emplace(name);
  for (ColumnDefinition& column : table.columns) {
    if (column.not_null.id == kNoObject && !taken_names.insert(column.not_null.name).second) {
      column.not_null.name.clear();
    }
  }
  for (ColumnDefinition& column : table.columns) {
    if (!column.is_not_null || !column.not_null.name.empty()) continue;
    column.not_null.name =
        generate_name(table.name, column.name, "not_null",
                      [&](const std::string& name) { return taken_names.contains(name); });
    taken_names.insert(column.not_null.name);
  }
}

}  // namespace holdfast::sql
