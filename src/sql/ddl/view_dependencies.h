#pragma once

// Finds the views that depend on an object. A view stores its dependencies on tables and columns;
// the others come from binding its text.

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Returns the views that read a column of `table`.
std::vector<TablePtr> find_column_views(CatalogEditor& editor, const TableDefinition& table,
                                        ColumnNumber number);

// Returns the views that select an ungrouped column because they group by the table's primary key.
std::vector<TablePtr> find_primary_key_views(CatalogEditor& editor, const TableDefinition& table);

// Returns the views that name the relation `id` in a regclass literal, as nextval('name') does.
std::vector<TablePtr> find_regclass_views(CatalogEditor& editor, ObjectId id,
                                          const std::string& name);
// Returns the views that name `schema` in a regnamespace literal.
std::vector<TablePtr> find_regnamespace_views(CatalogEditor& editor, const std::string& schema);

}  // namespace holdfast::sql
