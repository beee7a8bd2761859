#pragma once

// DDL that would discard or invalidate a deferred check or trigger event of its transaction fails
// with 55006. `action` follows "cannot" in the message.

#include <span>
#include <string_view>

#include "sql/catalog/definitions.h"
#include "txn/data_access.h"

namespace holdfast::sql {

// For a change of `key` that keeps the referencing rows.
void reject_pending_checks(const ForeignKeyDefinition& key, std::string_view action,
                           DataAccess& access);

// For the removal of all rows of `table`. As in PostgreSQL, only the table's own writes count.
void reject_pending_checks(const TableDefinition& table, std::string_view action,
                           DataAccess& access);

// For a conversion of the values in `columns` of `table`. The check of a removed key holds the old
// values.
void reject_pending_key_removals(const TableDefinition& table,
                                 std::span<const ColumnNumber> columns, DataAccess& access);

// For any change of `old_table`. The event of a deferred trigger holds rows in the old format.
void reject_pending_events(const TableDefinition& old_table, const TableDefinition& table,
                           DataAccess& access);

}  // namespace holdfast::sql
