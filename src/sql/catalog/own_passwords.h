#pragma once

// A password that a role has chosen itself has its own catalog entry, which overrides
// RoleDefinition::verifier. So an open change of it delays no change of the role's privileges.

#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

// Returns the verifier that applies to `role`. May suspend.
std::string read_verifier(const RoleDefinition& role, DataAccess& access, ReadMode mode);

void lock_own_password(std::string_view role_name, DataAccess& access);
// Precondition of these two: the transaction holds that lock.
void write_own_password(std::string_view role_name, std::string_view verifier, DataAccess& access);
void erase_own_password(std::string_view role_name, DataAccess& access);

}  // namespace holdfast::sql
