#pragma once

// Looks up what a tree identifies by the id of a relation. The functions may suspend.

#include <vector>

#include "sql/catalog/catalog_reader.h"
#include "sql/resolved/resolved_expression.h"

namespace holdfast::sql {

// Returns the definition for a resolved::Table. Throws 42P01 if the relation has been dropped.
TablePtr get_relation_definition(ObjectId relation_id, CatalogReader& catalog);

// Returns the columns of `table` that are neither dropped nor system columns.
std::vector<RecordField> list_row_fields(const TableDefinition& table);
std::vector<RecordField> list_row_fields(const RowType& row_type, CatalogReader& catalog);
// Returns a record with the names and types of `fields`, which are parallel to `values`.
Value make_record_value(std::span<const RecordField> fields, std::vector<Value> values);

// Returns the index of the field with `number`. Throws 42703 if its column has been dropped.
std::size_t get_field_index(const std::vector<RecordField>& fields, ColumnNumber number);

}  // namespace holdfast::sql
