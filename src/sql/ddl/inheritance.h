#pragma once

// What a partition or a table with INHERITS shares with its parents: columns and CHECK constraints,
// which match by name, and for a partition also indexes and foreign keys, which have a parent's id.

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Returns the columns of a new table: those of `parents`, merged with each other and with
// `columns`.
std::vector<ast::ColumnDeclaration> merge_inherited_columns(
    CatalogEditor& editor, std::span<TableDefinition* const> parents,
    std::vector<ast::ColumnDeclaration> columns);

enum class MissingChecks : std::uint8_t { kAdded, kRejected };

// Makes `child` inherit from `parent`. Throws 42804 unless it has the parent's columns.
void link_child(CatalogEditor& editor, TableDefinition& parent, TableDefinition& child,
                PartitionBound bound, MissingChecks missing_checks);
// The child keeps what it has inherited.
void unlink_child(CatalogEditor& editor, TableDefinition& parent, TableDefinition& child);

// Gives the descendants of `table` the constraints and indexes that `old_table`, its earlier
// definition, lacks, and removes those that only `old_table` has. With `is_only`, a new index stays
// incomplete, and a new constraint is error 42P16.
void propagate_constraints(CatalogEditor& editor, const TableDefinition& old_table,
                           const TableDefinition& table, bool is_only = false);
// Like run_table_actions(), and also changes the descendants unless `is_only`.
void run_hierarchy_actions(CatalogEditor& editor, TableDefinition& table,
                           std::span<const ast::AlterTableAction> actions, bool is_only);
// Returns the tables in which a column or a CHECK constraint of `table` must be renamed.
std::vector<TableDefinition*> edit_renamed_hierarchy(CatalogEditor& editor, TableDefinition& table,
                                                     const ast::Rename& statement);

// Returns whether two indexes have the same definition, apart from their names and parameters.
bool are_indexes_alike(CatalogEditor& editor, const TableDefinition& table,
                       const IndexDefinition& index, const TableDefinition& other_table,
                       const IndexDefinition& other_index);

}  // namespace holdfast::sql
