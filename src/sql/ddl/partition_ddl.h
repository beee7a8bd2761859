#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// PARTITION BY.
void set_partition_keys(CatalogEditor& editor, TableDefinition& table,
                        const ast::CreateTable& statement);
// PARTITION OF or INHERITS.
void link_new_table(CatalogEditor& editor, TableDefinition& parent, TableDefinition& table,
                    const std::optional<ast::PartitionBound>& bound);
// ATTACH PARTITION, DETACH PARTITION, INHERIT or NO INHERIT.
void change_hierarchy(CatalogEditor& editor, const ast::ChangeHierarchy& statement);

// Throws 42P16 if `action` drops or converts a column of a partition key.
void reject_partition_key_change(const TableDefinition& table, const ast::AlterTableAction& action);
// Throws 0A000 unless the partitions of `table` can each enforce the constraint of `index` alone.
void check_partitioned_index(const TableDefinition& table, const IndexDefinition& index);
// Throws 23503 if a foreign key needs a row that `table` or an ancestor no longer has.
void check_partition_references(CatalogEditor& editor, const TableDefinition& table);

// Returns whether a partition key is the column `number`, or an expression of it.
bool is_in_partition_key(const TableDefinition& table, ColumnNumber number);

}  // namespace holdfast::sql
