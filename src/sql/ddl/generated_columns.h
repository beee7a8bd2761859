#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Makes a column generated. Changes no row. Throws 42P17 if `expression` is not immutable, or if
// one generated column would read another.
void add_generation(CatalogEditor& editor, TableDefinition& table, ColumnNumber number,
                    const ast::Expression& expression);

// Binds and validates the expression of a generated column, with the cast to the column's type.
StandaloneExpression bind_generation(CatalogEditor& editor, const TableDefinition& table,
                                     ColumnNumber number);

// Returns whether the column was generated. It keeps its values.
bool remove_generation(TableDefinition& table, ColumnNumber number);

// Returns the generated columns that read the column `number`.
std::vector<ColumnNumber> find_dependent_columns(const TableDefinition& table, ColumnNumber number);

}  // namespace holdfast::sql
