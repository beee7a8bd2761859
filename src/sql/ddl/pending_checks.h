#pragma once

// DDL that would discard a deferred foreign key check of its transaction fails with 55006. `action`
// follows "cannot" in the message.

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

}  // namespace holdfast::sql
