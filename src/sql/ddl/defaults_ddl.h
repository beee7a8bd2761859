#pragma once

// The defaults of new sessions and new objects. These functions check privileges themselves.

#include "sql/catalog/role_defaults.h"
#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

void set_session_default(CatalogEditor& editor, const ast::SetSessionDefault& statement);
void alter_default_privileges(CatalogEditor& editor, const ast::AlterDefaultPrivileges& statement);

// These two apply the default privileges of the statement's role to what it has created.
void grant_on_created_relations(CatalogEditor& editor);
void grant_on_created_routine(CatalogEditor& editor, const RoutineDefinition& routine);
void grant_on_created_schema(CatalogEditor& editor, ObjectId schema_id);

// Precondition of these two: lock_roles() has been called.
void drop_role_defaults(CatalogEditor& editor, const RoleDefinition& role);
// Erases the default privileges that have the id of `role` as creator or its name as grantee.
void drop_default_privileges(CatalogEditor& editor, const RoleDefinition& role);
// Precondition: the schema is locked.
void drop_schema_defaults(CatalogEditor& editor, ObjectId schema_id);

}  // namespace holdfast::sql
