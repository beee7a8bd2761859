#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

void create_routine(CatalogEditor& editor, const ast::CreateRoutine& statement);
void alter_routine(CatalogEditor& editor, const ast::AlterRoutine& statement);
void drop_routines(CatalogEditor& editor, const ast::DropRoutine& statement);

// Applies a GRANT or REVOKE on routines to PUBLIC, if that is a grantee. Returns the routines.
std::vector<ObjectId> change_public_execution(CatalogEditor& editor, const ast::Grant& statement);

}  // namespace holdfast::sql
