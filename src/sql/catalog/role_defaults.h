#pragma once

// What ALTER ROLE ... SET, ALTER DATABASE ... SET and ALTER DEFAULT PRIVILEGES store.

#include <map>
#include <string>
#include <vector>

#include "sql/catalog/definitions.h"
#include "txn/data_access.h"

namespace holdfast::sql {

inline constexpr RoleId kAllRoles{0};

// Canonical values by the name of the setting.
using SettingValues = std::map<std::string, std::string>;

struct SessionDefaults {
  RoleId role_id = kAllRoles;
  bool is_in_database = false;  // A pair has one database, so this only affects precedence.
  SettingValues values;
};

// The values are those of pg_default_acl.defaclobjtype.
enum class DefaultAclKind : std::uint8_t {
  kTables = 'r',
  kSequences = 'S',
  kSchemas = 'n',
  kRoutines = 'f'
};

struct DefaultPrivileges {
  ObjectId id = kNoObject;
  RoleId creator_id{};
  ObjectId schema_id = kNoObject;  // kNoObject: all schemas.
  DefaultAclKind kind = DefaultAclKind::kTables;
  // A name without a role is a former name of the initial role. CREATE ROLE erases it.
  std::map<std::string, PrivilegeSet> privileges_by_grantee;
};

std::string make_defaults_key(const SessionDefaults& defaults);
std::string make_defaults_key(const DefaultPrivileges& defaults);

// The functions below may suspend.

// These two return the latest entry with the key of `identity`, or `identity` if there is none.
SessionDefaults read_defaults(DataAccess& access, const SessionDefaults& identity);
DefaultPrivileges read_defaults(DataAccess& access, const DefaultPrivileges& identity);

std::vector<SessionDefaults> list_session_defaults(DataAccess& access, ReadMode mode);
std::vector<DefaultPrivileges> list_default_privileges(DataAccess& access, ReadMode mode);

// Merges the defaults that apply to a new session of `role_id`, by PostgreSQL's precedence.
SettingValues read_login_settings(DataAccess& access, RoleId role_id);

}  // namespace holdfast::sql
