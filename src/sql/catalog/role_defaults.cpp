#include "sql/catalog/role_defaults.h"

#include "sql/catalog/catalog_scan.h"

namespace holdfast::sql {
namespace {

constexpr const char* kSessionDefaultsPrefix = "g";
constexpr const char* kDefaultPrivilegesPrefix = "p";

template <typename Defaults>
Defaults read_latest_entry(DataAccess& access, const Defaults& identity) {
  const std::optional<Entry> entry =
      access.read_entry(kCatalogTree, make_defaults_key(identity), ReadMode::kLatest);
  return entry ? decode_value<Defaults>(entry->value) : identity;
}

}  // namespace

std::string make_defaults_key(const SessionDefaults& defaults) {
  return kSessionDefaultsPrefix + encode_value(defaults.role_id) +
         encode_value(defaults.is_in_database);
}

std::string make_defaults_key(const DefaultPrivileges& defaults) {
  return kDefaultPrivilegesPrefix + encode_value(defaults.creator_id) +
         encode_value(defaults.schema_id) + encode_value(defaults.kind);
}

SessionDefaults read_defaults(DataAccess& access, const SessionDefaults& identity) {
  return read_latest_entry(access, identity);
}

DefaultPrivileges read_defaults(DataAccess& access, const DefaultPrivileges& identity) {
  return read_latest_entry(access, identity);
}

std::vector<SessionDefaults> list_session_defaults(DataAccess& access, ReadMode mode) {
  return list_values<SessionDefaults>(access, kSessionDefaultsPrefix, mode);
}

std::vector<DefaultPrivileges> list_default_privileges(DataAccess& access, ReadMode mode) {
  return list_values<DefaultPrivileges>(access, kDefaultPrivilegesPrefix, mode);
}

SettingValues read_login_settings(DataAccess& access, RoleId role_id) {
  SettingValues values;
  for (const RoleId id : {role_id, kAllRoles}) {
    for (const bool is_in_database : {true, false}) {
      // merge() keeps the value that is already there.
      values.merge(read_defaults(access, SessionDefaults{id, is_in_database}).values);
    }
  }
  return values;
}

}  // namespace holdfast::sql
