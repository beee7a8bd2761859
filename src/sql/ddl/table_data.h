#pragma once

// The parts of DDL that read or write rows. The caller holds a table lock that excludes writers.
//
// They work on the latest rows. Under a transaction snapshot they throw 40001 if those differ from
// the snapshot's, because the transaction's later queries would mix both.

#include <span>

#include "sql/ddl/catalog_editor.h"
#include "sql/executor/table_scanner.h"

namespace holdfast::sql {

// Fills the empty tree of a secondary index of `table`. Throws 23505 for a duplicate key.
void build_index(CatalogEditor& editor, const TableDefinition& table, ObjectId index_id);

// The same beside writers. Defined in concurrent_index_build.cpp. If the statement has index stages
// (index_build_stages.h), it leaves the last rounds to those.
void build_index_concurrently(CatalogEditor& editor, const TableDefinition& table,
                              ObjectId index_id);

// The new value of one column, computed from the old row.
struct ColumnConversion {
  ColumnNumber number;
  StandaloneExpression value;
};

// Copies the rows that `old_table` describes to a new tree in the format of `table`, and rebuilds
// the indexes. Checks NOT NULL and uniqueness.
void rewrite_table(CatalogEditor& editor, const TableDefinition& old_table, TableDefinition& table,
                   std::span<const ColumnConversion> conversions = {});

// Gives the table and its indexes empty trees, and drops the old ones at commit.
void replace_trees(DataAccess& access, TableDefinition& table);

// These throw 23502, 23514 or 23503 if a row violates the constraint.
void validate_not_null(CatalogEditor& editor, const TableDefinition& table, ColumnNumber number);
void validate_check(CatalogEditor& editor, const TableDefinition& table,
                    const CheckDefinition& check);
void validate_foreign_key(CatalogEditor& editor, const TableDefinition& table,
                          const ForeignKeyDefinition& key);

// Runs INSERT INTO `table` `query`, and returns the row count. `query` has the types of the
// columns, so their domains are not checked.
std::uint64_t insert_query_rows(CatalogEditor& editor, const TableDefinition& table,
                                const ast::QueryPtr& query);

// Reads the latest rows. Throws 40001 if a transaction snapshot has other ones.
TableScanner open_table_scanner(CatalogEditor& editor, const TableDefinition& table);
// Tests every constraint of the domain of the column `number`.
void validate_column_domain(CatalogEditor& editor, const TableDefinition& table,
                            ColumnNumber number);
// Tests `check`, or NOT NULL if that is null, on the stored values of `domain`.
void validate_domain_constraint(CatalogEditor& editor, const TableDefinition& domain,
                                const CheckDefinition* check);

}  // namespace holdfast::sql
