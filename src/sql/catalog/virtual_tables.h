#pragma once

// The relations of pg_catalog. CatalogReader finds them like any table, with the kind
// kVirtualTable. They have no indexes and take no locks, and their rows are generated from the
// catalog, the sessions or the locks.

#include <functional>
#include <span>

#include "sql/catalog/catalog_reader.h"
#include "sql/types/value.h"

namespace holdfast::sql {

inline constexpr std::int64_t kDatabaseOid = 5;
inline constexpr std::int64_t kCatalogSchemaOid = 11;
inline constexpr std::int64_t kPublicSchemaOid = 2200;
// array_in, the only function with PostgreSQL's OID. Drivers recognize array types by it.
inline constexpr std::int64_t kArrayInputFunctionOid = 750;

std::span<const SchemaDefinition> get_builtin_schemas();
std::span<const TablePtr> get_virtual_tables();

// These return null if there is no match.
const SchemaDefinition* find_builtin_schema(std::string_view name);
TablePtr find_virtual_table(std::string_view schema, std::string_view name);
TablePtr find_virtual_table(ObjectId id);

// Returns the virtual table whose one row is the position of `sequence`.
TablePtr make_sequence_table(const RelationEntry& sequence);
// Returns whether `column` is tableoid, which `*` and pg_attribute omit.
bool is_system_column(const TableDefinition& table, const ColumnDefinition& column);

// Returns whether the rows of `table` depend only on the catalog, so that a worker can generate
// them.
bool is_definition_table(const TableDefinition& table);
// Returns whether a value of the column narrows the generation of rows, as an index would.
bool is_virtual_key(const TableDefinition& table, ColumnNumber number);

struct VirtualKey {
  ColumnNumber column_number = 0;  // It passes is_virtual_key().
  Value value;                     // Not NULL.
};

// Calls `consume_row` with each row of `table`, in the statement's view of the catalog. A row has
// one value for each column, and is valid during the call. Only the values of `used_columns` are
// meaningful. Rows that do not have the value of `key` may be omitted. May suspend.
void generate_virtual_rows(const TableDefinition& table, std::span<const ColumnNumber> used_columns,
                           ExecutionContext& context,
                           const std::function<void(std::span<const Value>)>& consume_row,
                           const std::optional<VirtualKey>& key = {});

}  // namespace holdfast::sql
