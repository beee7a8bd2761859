#include "sql/catalog/definitions.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "common/sql_error.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/user_type.h"
#include "sql/types/wire_format.h"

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

const ColumnDefinition& TableDefinition::get_copyable_column(std::string_view column_name) const {
  const ColumnDefinition& column = get_column(column_name);
  if (!column.is_generated()) return column;
  throw SqlException({.sqlstate = sqlstate::kInvalidColumnReference,
                      .message = fmt::format("column \"{}\" is a generated column", column_name),
                      .detail = "Generated columns cannot be used in COPY."});
}

ColumnDefinition* TableDefinition::find_not_null_column(std::string_view constraint_name) {
  const auto column = std::ranges::find_if(columns, [&](const ColumnDefinition& candidate) {
    return candidate.not_null.name == constraint_name;
  });
  return column == columns.end() ? nullptr : &*column;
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

std::string encode_missing_value(TypeId type, const Value& value) {
  std::string bytes;
  if (has_row_elements(type)) {
    append_stored_value(bytes, value);
  } else {
    append_binary_value(bytes, get_representation_type(type), value);
  }
  return bytes;
}

Value decode_missing_value(const ColumnDefinition& column) {
  if (!column.missing_value) return {};
  std::string_view bytes = *column.missing_value;
  return has_row_elements(column.type_id)
             ? read_stored_value(bytes)
             : parse_binary_value(get_representation_type(column.type_id), bytes);
}

bool is_system_column_name(std::string_view name) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"cmax", "cmin", "ctid", "tableoid", "xmax", "xmin"});
  return std::ranges::count(kNames, name) > 0;
}

std::string_view get_kind_name(RelationKind kind) {
  constexpr std::array kNames = {"table",          "index", "sequence",
                                 "view",           "table", "materialized view",
                                 "composite type", "domain"};
  return kNames[to_integer(kind)];
}

std::map<std::string_view, ObjectId> TableDefinition::list_constraints() const {
  std::map<std::string_view, ObjectId> ids_by_name;
  for (const CheckDefinition& check : checks) ids_by_name[check.name] = check.id;
  for (const ForeignKeyDefinition& key : foreign_keys) ids_by_name[key.name] = key.id;
  for (const IndexDefinition& index : indexes) {
    if (index.constraint_id != kNoObject) ids_by_name[index.name] = index.constraint_id;
  }
  for (const ColumnDefinition& column : columns) {
    if (column.not_null.id != kNoObject) ids_by_name[column.not_null.name] = column.not_null.id;
  }
  for (const TriggerDefinition& trigger : triggers) {
    if (trigger.constraint_id != kNoObject) ids_by_name[trigger.name] = trigger.constraint_id;
  }
  return ids_by_name;
}

TableDefinition make_trigger_rows(const TableDefinition& table) {
  return {.columns = {{"old", 1, make_row_type(table.id)}, {"new", 2, make_row_type(table.id)}}};
}

RelationEntry make_relation_entry(const TableDefinition& table) {
  return {table.kind, table.id, table.id, table.schema, table.name};
}

RelationEntry make_relation_entry(const TableDefinition& table, const IndexDefinition& index) {
  return {RelationKind::kIndex, index.id, table.id, table.schema, index.name};
}

RelationEntry make_relation_entry(const SequenceDefinition& sequence) {
  return {RelationKind::kSequence, sequence.id, sequence.id, sequence.schema, sequence.name};
}

}  // namespace holdfast::sql
