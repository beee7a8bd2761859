#pragma once

// GRANT and REVOKE of privileges. Each grant is stored with its grantee.

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Throws 0LP01 if `statement` names a privilege that a relation of `kind` cannot have.
PrivilegeSet get_changed_privileges(const ast::Grant& statement, RelationKind kind,
                                    std::string_view relation_name);

// Returns whether `id` is that of a relation, a routine or a schema.
bool is_existing_object(CatalogReader& catalog, ObjectId id);

// Grants as the owner. Precondition: lock_roles() has been called.
void grant_privileges(CatalogEditor& editor, const ast::RoleName& grantee_name, ObjectId object_id,
                      PrivilegeSet privileges);

void change_privileges(CatalogEditor& editor, const ast::Grant& statement);

}  // namespace holdfast::sql
