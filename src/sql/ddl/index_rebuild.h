#pragma once

// Brings outdated indexes and CHECK constraints (catalog/index_versions.h) up to date.

#include <span>

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Rebuilds the outdated indexes of the tables in the current transaction, which then blocks their
// other writers, and their readers if entries of a versioned index change. Needs no privilege. A
// unique index whose keys are no longer distinct keeps its meaning through COLLATE "C", with a
// warning, and so does a CHECK that rows no longer pass.
void rebuild_outdated_indexes(std::span<const ObjectId> table_ids, ExecutionContext& context);
// The same for a table that `editor` has edited.
void rebuild_outdated_objects(CatalogEditor& editor, TableDefinition& table);

}  // namespace holdfast::sql
