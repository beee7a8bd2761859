#pragma once

// PostgreSQL's wording of the values in constraint violations. A role without SELECT on the table
// gets no values, because a cascade can fail on a row that the role may not read.

#include <span>
#include <string>

#include "sql/catalog/definitions.h"
#include "sql/execution_context.h"
#include "sql/types/value.h"

namespace holdfast::sql {

// Returns the text of `value`, or "null".
std::string describe_value(TypeId type, const Value& value, const ExecutionContext& context);

// Returns "Failing row contains (1, a)."
std::string describe_failing_row(const TableDefinition& table, std::span<const Value> row,
                                 const ExecutionContext& context);

// Returns "Key (a, b)=(1, 2)".
std::string describe_key(const TableDefinition& table, std::span<const std::string_view> names,
                         std::span<const std::string> texts, const ExecutionContext& context);
// The same for columns. `values` is parallel to `columns`.
std::string describe_index_values(const TableDefinition& table, const IndexDefinition& index,
                                  std::span<const Value> values, ExecutionContext& context);
std::string describe_column_key(const TableDefinition& table, std::span<const ColumnNumber> columns,
                                std::span<const Value> values, const ExecutionContext& context);

// Adds the schema and table fields to `error`, and throws it.
[[noreturn]] void throw_table_error(const TableDefinition& table, SqlError error);

}  // namespace holdfast::sql
