#pragma once

// The statements about roles. The caller has checked that the role may run them, except for GRANT.
// They share one lock, so one transaction at a time changes roles. A role changes its own password
// without it. The statements that conflict with such a change wait for it before they take the
// lock.

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

void lock_roles(CatalogEditor& editor);
// These two throw 42704. A grantee can also be PUBLIC.
RoleDefinition get_role(CatalogEditor& editor, const ast::RoleName& name);
RoleDefinition get_grantee(CatalogEditor& editor, const ast::RoleName& name);
// Throws 3D000 unless `name` is that of the pair.
void check_database_name(const ExecutionContext& context, std::string_view name);
// Precondition: lock_roles() has been called.
void store_role(CatalogEditor& editor, const RoleDefinition& role);
// Replaces CURRENT_USER and SESSION_USER.
std::string_view resolve_role_name(const ExecutionContext& context, const ast::RoleName& name);
// Returns whether `statement` changes only the password of the statement's role.
bool is_own_password_change(const ast::AlterRole& statement, const ExecutionContext& context);

void create_role(CatalogEditor& editor, const ast::CreateRole& statement);
void alter_role(CatalogEditor& editor, const ast::AlterRole& statement);
void drop_roles(CatalogEditor& editor, const ast::DropRole& statement);
void change_memberships(CatalogEditor& editor, const ast::GrantRole& statement);
void set_schema_owner(CatalogEditor& editor, const ast::SetSchemaOwner& statement);

// Every object belongs to the owner of public. Dumps name other owners, so that is no error.
void warn_about_new_owners(CatalogEditor& editor, const std::vector<ast::RoleName>& names);

}  // namespace holdfast::sql
