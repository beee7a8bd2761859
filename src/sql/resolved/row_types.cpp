#include "sql/resolved/row_types.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/catalog/virtual_tables.h"

namespace holdfast::sql {

TablePtr get_relation_definition(ObjectId relation_id, CatalogReader& catalog) {
  if (TablePtr table = catalog.find_table(relation_id)) return table;
  const std::optional<RelationEntry> relation = catalog.find_relation(relation_id);
  if (relation && relation->kind == RelationKind::kSequence) return make_sequence_table(*relation);
  throw_sql_error(sqlstate::kUndefinedTable,
                  fmt::format("relation with OID {} does not exist", to_integer(relation_id)));
}

std::vector<RecordField> list_row_fields(const TableDefinition& table) {
  std::vector<RecordField> fields;
  for (const ColumnDefinition& column : table.columns) {
    if (column.is_dropped || is_system_column(table, column)) continue;
    fields.push_back({column.name, column.number, column.type_id, column.type_modifier,
                      column.get_collation(), column.domain_id});
  }
  return fields;
}

std::vector<RecordField> list_row_fields(const RowType& row_type, CatalogReader& catalog) {
  if (row_type.table_id == kNoObject) return row_type.fields;
  return list_row_fields(*get_relation_definition(row_type.table_id, catalog));
}

Value make_record_value(std::span<const RecordField> fields, std::vector<Value> values) {
  std::vector<TypeId> types;
  std::vector<Value> names;
  for (const RecordField& field : fields) {
    types.push_back(field.type_id);
    names.push_back(Value::from_string(field.name));
  }
  return Value::from_record(std::move(values), std::move(types),
                            Value::from_array(std::move(names)));
}

std::size_t get_field_index(const std::vector<RecordField>& fields, ColumnNumber number) {
  const auto field = std::ranges::find(fields, number, &RecordField::number);
  if (field != fields.end()) return static_cast<std::size_t>(field - fields.begin());
  throw_sql_error(sqlstate::kUndefinedColumn,
                  fmt::format("field number {} of the record does not exist", number));
}

}  // namespace holdfast::sql
