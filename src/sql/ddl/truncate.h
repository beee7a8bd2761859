#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

void truncate_tables(CatalogEditor& editor, const ast::Truncate& statement);

}  // namespace holdfast::sql
