#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

void create_index(CatalogEditor& editor, const ast::CreateIndex& statement);

// Adds a PRIMARY KEY or UNIQUE constraint with its index. An empty `name` generates one.
void add_key_constraint(CatalogEditor& editor, TableDefinition& table, const std::string& name,
                        const ast::KeyConstraint& constraint);

// Binds the keys and the predicate of `index`, and sets its key types and referenced columns.
void resolve_index_types(CatalogEditor& editor, const TableDefinition& table,
                         IndexDefinition& index);

}  // namespace holdfast::sql
