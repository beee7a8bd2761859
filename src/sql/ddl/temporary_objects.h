#pragma once

// See temporary_schema.h. These functions run on the write thread.

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Returns the name of the session's temporary schema, which it creates if necessary.
std::string open_temporary_schema(CatalogEditor& editor, std::string_view object_name);

// Throws 42P16, 42809 or 0A000 if `table` links temporary and permanent rows.
void check_persistence(const TableDefinition& table, CatalogReader& catalog);
bool reads_temporary_relation(const StoredQuery& query, CatalogReader& catalog);
// Returns whether the transaction has created, changed or locked one of the session's objects.
bool has_locked_temporary_object(const ExecutionContext& context) HOLDFAST_ON_WRITE_THREAD;

// Precedes the commit of a transaction that has called request_commit_action().
void run_commit_actions(ExecutionContext& context);

// Also drops what depends on its objects. Does nothing if there is no such schema.
void drop_temporary_schema(std::string name, ExecutionContext& context);

}  // namespace holdfast::sql
