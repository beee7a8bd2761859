#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

void create_routine(CatalogEditor& editor, const ast::CreateRoutine& statement);
void alter_routine(CatalogEditor& editor, const ast::AlterRoutine& statement);
void drop_routines(CatalogEditor& editor, const ast::DropRoutine& statement);

std::vector<ObjectId> list_granted_routines(CatalogEditor& editor, const ast::Grant& statement);
void change_public_execution(CatalogEditor& editor, ObjectId routine_id,
                             const ast::Grant& statement);

}  // namespace holdfast::sql
