#pragma once

#include <span>

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Runs the actions of one ALTER TABLE in PostgreSQL's order, whatever their written order:
// removals, changes of type, new columns, NOT NULL, keys, other additions, and the rest. Every
// USING expression reads the row as it was before the statement. Returns the columns for
// revalidate_foreign_keys(), which the caller must run.
[[nodiscard]] std::vector<ColumnNumber> run_table_actions(
    CatalogEditor& editor, TableDefinition& table, std::span<const ast::AlterTableAction> actions);

}  // namespace holdfast::sql
