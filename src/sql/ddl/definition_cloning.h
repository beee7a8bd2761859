#pragma once

// Turns parts of a stored table back into syntax, so that DDL can give them to another table whose
// columns have the same names. The text of a resolved tree resolves to the same tree.

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// The declaration has the default, or the generation expression, but no identity.
ast::ColumnDeclaration make_column_declaration(CatalogEditor& editor, const TableDefinition& table,
                                               const ColumnDefinition& column);
// These two have no name.
ast::Constraint make_constraint_declaration(CatalogEditor& editor, const TableDefinition& table,
                                            ObjectId constraint_id);
ast::CreateIndex make_index_declaration(CatalogEditor& editor, const TableDefinition& table,
                                        const IndexDefinition& index);

// Adds an index like `index` of `source`, with its constraint, to `table`, and returns it.
IndexDefinition& clone_index(CatalogEditor& editor, const TableDefinition& source,
                             const IndexDefinition& index, TableDefinition& table);

// CREATE TABLE (LIKE). The first returns the columns, and the second adds the rest once they exist.
std::vector<ast::ColumnDeclaration> list_like_columns(CatalogEditor& editor,
                                                      const ast::LikeClause& clause);
void add_like_constraints(CatalogEditor& editor, const ast::LikeClause& clause,
                          TableDefinition& table);

}  // namespace holdfast::sql
