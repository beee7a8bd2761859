#pragma once

// The statements about roles and privileges. The caller has checked that the role may run them.
// They share one lock, so one transaction at a time changes roles.

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

void create_role(CatalogEditor& editor, const ast::CreateRole& statement);
void alter_role(CatalogEditor& editor, const ast::AlterRole& statement);
void drop_roles(CatalogEditor& editor, const ast::DropRole& statement);
void change_privileges(CatalogEditor& editor, const ast::Grant& statement);
void set_schema_owner(CatalogEditor& editor, const ast::SetSchemaOwner& statement);

// Every object belongs to the owner of public. Dumps name other owners, so that is no error.
void warn_about_new_owners(CatalogEditor& editor, const std::vector<ast::RoleName>& names);

}  // namespace holdfast::sql
