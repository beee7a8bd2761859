#pragma once

// The statements about roles and privileges. See ast.h for the conventions.

#include "sql/parser/ast_query.h"
#include "sql/parser/ast_routines.h"
#include "sql/privilege.h"

namespace holdfast::sql::ast {

// Absent for CURRENT_USER and its synonyms. PUBLIC is the name "public", which no role can have.
using RoleName = std::optional<std::string>;

// An attribute that the statement does not name is absent.
struct RoleAttributes {
  std::optional<bool> can_log_in;
  std::optional<bool> is_administrator;
  std::optional<bool> can_replicate;
  std::optional<std::string> password;  // Plaintext or a SCRAM verifier. Empty removes it.
};

struct CreateRole {
  std::string name;
  RoleAttributes attributes;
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
  // Every role has CONNECT on the database and USAGE on public, so those only check names.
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
