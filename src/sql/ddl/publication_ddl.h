#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// CREATE, ALTER and DROP PUBLICATION.
void change_publication(CatalogEditor& editor, const ast::ChangePublication& statement);

}  // namespace holdfast::sql
