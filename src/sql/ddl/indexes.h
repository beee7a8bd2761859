#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

void create_index(CatalogEditor& editor, const ast::CreateIndex& statement);

// Adds a PRIMARY KEY or UNIQUE constraint with its index. An empty `name` generates one.
void rebuild_indexes(CatalogEditor& editor, const ast::Reindex& statement);
// Ignores the table of `declaration`.
void add_declared_index(CatalogEditor& editor, TableDefinition& table,
                        const ast::CreateIndex& declaration);
IndexKey make_index_key(CatalogEditor& editor, const TableDefinition& table,
                        const ast::SortItem& item);
void add_key_constraint(CatalogEditor& editor, TableDefinition& table,
                        const ast::Constraint& declaration);
void add_exclusion_constraint(CatalogEditor& editor, TableDefinition& table,
                              const ast::Constraint& constraint);

// Binds the keys and the predicate of `index`, and sets its key types and referenced columns.
void resolve_index_types(CatalogEditor& editor, const TableDefinition& table,
                         IndexDefinition& index);

}  // namespace holdfast::sql
