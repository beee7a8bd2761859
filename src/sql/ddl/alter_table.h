#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Applies the actions in their order.
void alter_table(CatalogEditor& editor, const ast::AlterTable& statement);
void rename_object(CatalogEditor& editor, const ast::Rename& statement);
void set_comment(CatalogEditor& editor, const ast::Comment& statement);

}  // namespace holdfast::sql
