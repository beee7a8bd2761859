#pragma once

#include <span>

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Adds and validates `constraints`: the primary key first, because it decides how rows are stored,
// and the foreign keys last, because they may reference the other keys.
void add_constraints(CatalogEditor& editor, TableDefinition& table,
                     std::span<const ast::Constraint> constraints);

void validate_constraint(CatalogEditor& editor, TableDefinition& table, const std::string& name);
void rename_constraint(CatalogEditor& editor, TableDefinition& table, const std::string& old_name,
                       const std::string& new_name);

// These two follow a conversion of the columns `numbers`. The first checks the rows against the
// CHECK constraints, and the types of the table's foreign keys. The second validates the foreign
// keys in both directions.
void revalidate_column_constraints(CatalogEditor& editor, const TableDefinition& table,
                                   const std::vector<ColumnNumber>& numbers);
void revalidate_foreign_keys(CatalogEditor& editor, const TableDefinition& table,
                             const std::vector<ColumnNumber>& numbers);

// Throws 42704.
[[noreturn]] void throw_undefined_constraint(const TableDefinition& table, std::string_view name);

}  // namespace holdfast::sql
