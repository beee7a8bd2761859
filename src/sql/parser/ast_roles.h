#pragma once

// The statements about roles and privileges. See ast.h for the conventions.

#include "sql/parser/ast_query.h"
#include "sql/parser/ast_routines.h"
#include "sql/privilege.h"

namespace holdfast::sql::ast {

// Absent for CURRENT_USER and its synonyms. PUBLIC is the name "public", which no role can have.
using RoleName = std::optional<std::string>;
// Stands for SESSION_USER. No identifier is empty.
inline constexpr std::string_view kSessionUserName = "";  // NOLINT(*-redundant-string-init)

// An attribute that the statement does not name is absent.
struct RoleAttributes {
  bool operator==(const RoleAttributes&) const = default;

  std::optional<bool> can_log_in;
  std::optional<bool> is_administrator;
  std::optional<bool> can_replicate;
  std::optional<std::string> password;  // Plaintext or a SCRAM verifier. Empty removes it.
  std::optional<std::string> valid_until;
  std::optional<bool> inherits_privileges;
  std::optional<bool> bypasses_row_security;
};

// GRANT or REVOKE of a membership.
struct GrantRole {
  bool is_revoke = false;
  bool has_admin_option = false;  // REVOKE then removes only that.
  std::vector<RoleName> roles;
  std::vector<RoleName> members;
  bool is_cascade = false;
};

struct CreateRole {
  std::string name;
  RoleAttributes attributes;
  std::vector<GrantRole> grants;  // IN ROLE, ROLE and ADMIN.
};

struct AlterRole {
  RoleName name;
  RoleAttributes attributes;
};

struct DropRole {
  std::vector<RoleName> names;
  bool if_exists = false;
};

// GRANT or REVOKE.
struct Grant {
  // Every role has CONNECT and TEMPORARY on the database, so those only check names.
  enum class Target : std::uint8_t { kTables, kSequences, kSchema, kDatabase, kRoutines };
  bool is_revoke = false;
  Target target = Target::kTables;
  std::optional<PrivilegeSet> privileges;  // Absent for ALL.
  std::vector<RelationName> relations;
  // The schemas or databases. With relations as the target, ALL TABLES or SEQUENCES IN SCHEMA.
  std::vector<std::string> container_names;
  std::vector<RoleName> grantees;
  std::vector<RoutineName> routines;
  std::optional<RoutineKind> routine_kind;  // Absent for ROUTINES.
  std::map<std::string, PrivilegeSet> column_privileges;
  bool has_grant_option = false;  // REVOKE then removes only that.
  bool is_cascade = false;
};

// ALTER ROLE or ALTER DATABASE with SET or RESET.
struct SetSessionDefault {
  bool is_alter_database = false;  // Selects the command tag.
  std::optional<RoleName> role;    // Absent for all roles.
  std::optional<std::string> database_name;
  std::string name;                  // Empty for RESET ALL.
  std::optional<std::string> value;  // Absent for RESET, DEFAULT and FROM CURRENT.
  bool is_from_current = false;
};

struct AlterDefaultPrivileges {
  std::vector<RoleName> creators;
  Grant action;  // Its containers are the schemas of IN SCHEMA.
};

struct SetSchemaOwner {
  std::string schema;
  RoleName owner;
};

}  // namespace holdfast::sql::ast
