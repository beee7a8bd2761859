#include "sql/catalog/definitions.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "common/sql_error.h"

namespace holdfast::sql {

const ColumnDefinition* TableDefinition::find_column(std::string_view column_name) const {
  const auto column = std::ranges::find_if(columns, [&](const ColumnDefinition& candidate) {
    return !candidate.is_dropped && candidate.name == column_name;
  });
  return column == columns.end() ? nullptr : &*column;
}

const ColumnDefinition& TableDefinition::get_column(std::string_view column_name) const {
  if (const ColumnDefinition* column = find_column(column_name)) return *column;
  throw_sql_error(
      sqlstate::kUndefinedColumn,
      fmt::format("column \"{}\" of relation \"{}\" does not exist", column_name, name));
}

const IndexDefinition* TableDefinition::find_primary_key() const {
  return !indexes.empty() && indexes.front().is_primary ? &indexes.front() : nullptr;
}

const IndexDefinition* TableDefinition::find_index(ObjectId index_id) const {
  const auto index = std::ranges::find(indexes, index_id, &IndexDefinition::id);
  return index == indexes.end() ? nullptr : &*index;
}

const ForeignKeyDefinition* TableDefinition::find_foreign_key(ObjectId constraint_id) const {
  const auto key = std::ranges::find(foreign_keys, constraint_id, &ForeignKeyDefinition::id);
  return key == foreign_keys.end() ? nullptr : &*key;
}

std::string_view get_kind_name(RelationKind kind) {
  constexpr std::array kNames = {"table", "index", "sequence", "view", "table"};
  return kNames[to_integer(kind)];
}

}  // namespace holdfast::sql
