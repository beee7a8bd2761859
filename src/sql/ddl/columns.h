#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Appends a nullable column without a default. Throws 42701, 42P16 or 54011.
ColumnDefinition& append_column(TableDefinition& table, const std::string& name, ResolvedType type);

// Returns the integer type that `type` stands for if it is a serial type.
std::optional<TypeId> find_serial_type(const ast::TypeName& type);

// Appends a column with its default and, for serial or identity, its sequence. Changes no row.
ColumnNumber declare_column(CatalogEditor& editor, TableDefinition& table,
                            const ast::ColumnDeclaration& declaration);

// Throws 42703 unless `table` has a column of that name.
inline ColumnDefinition& edit_column(TableDefinition& table, std::string_view name) {
  return table.get_column(table.get_column(name).number);
}

ExpressionOptions make_default_options(const ColumnDefinition& column);
// A null `expression` removes the default.
void set_column_default(CatalogEditor& editor, ColumnDefinition& column,
                        const ast::ExpressionPtr& expression);

// Throws 42601 for an identity column, and 42P16 for a column of the primary key.
void drop_not_null(const TableDefinition& table, ColumnDefinition& column);

// Throws 42701 if `table` has a column of that name, or would have a system column of it.
void check_column_name_unused(const TableDefinition& table, std::string_view name);
// Throws 42P16 for a pseudo-type.
void check_column_type(std::string_view column_name, TypeId type);

// An empty `collation_name` selects the default.
void set_column_collation(ColumnDefinition& column, std::string_view collation_name);

// Also accepts the serial types.
ResolvedType resolve_column_type(CatalogEditor& editor, const ast::TypeName& type);

// For the column of a domain: keeps find_effective_default() from using the base domain's default.
void detach_domain_default(CatalogEditor& editor, ColumnDefinition& column);

}  // namespace holdfast::sql
