#pragma once

#include <span>
#include "sql/catalog/definitions.h"
#include "sql/catalog/role_defaults.h"

namespace holdfast::sql {

// Privileges as values of type aclitem[].

// Returns what acldefault() does. Throws 22023 for an unknown `kind_code`.
Value make_default_acl(std::string_view kind_code, std::string_view owner_name);

// Returns the default ACL followed by the privileges of `grantees` on `part`, or NULL if they have
// none. Precondition: `grants` has all grants of each role, sorted by part.
Value make_acl(std::string_view kind_code, std::string_view owner_name, ObjectPart part,
               std::span<const RoleDefinition> grantees);

// Returns pg_default_acl.defaclacl.
Value make_acl(const DefaultPrivileges& defaults, std::string_view creator_name);

}  // namespace holdfast::sql
