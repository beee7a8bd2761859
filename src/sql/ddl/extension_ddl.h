#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// See catalog/extensions.h.
void change_extensions(CatalogEditor& editor, const ast::ChangeExtensions& statement);

}  // namespace holdfast::sql
