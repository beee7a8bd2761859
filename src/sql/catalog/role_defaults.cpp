#include "sql/catalog/role_defaults.h"

#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/catalog_store.h"

namespace holdfast::sql {
namespace {

template <typename Defaults>
Defaults read_latest_entry(DataAccess& access, const Defaults& identity) {
  return CatalogStore(access, ReadMode::kLatest)
      .read_entry<Defaults>(make_defaults_key(identity))
      .value_or(identity);
}

}  // namespace

std::string make_defaults_key(const SessionDefaults& defaults) {
  return make_catalog_key(CatalogKeyKind::kSessionDefaults) + encode_value(defaults.role_id) +
         encode_value(defaults.is_in_database);
}

std::string make_defaults_key(const DefaultPrivileges& defaults) {
  return make_catalog_key(CatalogKeyKind::kDefaultPrivileges) + encode_value(defaults.creator_id) +
         encode_value(defaults.schema_id) + encode_value(defaults.kind);
}

SessionDefaults read_defaults(DataAccess& access, const SessionDefaults& identity) {
  return read_latest_entry(access, identity);
}

DefaultPrivileges read_defaults(DataAccess& access, const DefaultPrivileges& identity) {
  return read_latest_entry(access, identity);
}

std::vector<SessionDefaults> list_session_defaults(DataAccess& access, ReadMode mode) {
  return CatalogStore(access, mode)
      .list_entries<SessionDefaults>(make_catalog_key(CatalogKeyKind::kSessionDefaults));
}

std::vector<DefaultPrivileges> list_default_privileges(DataAccess& access, ReadMode mode) {
  return CatalogStore(access, mode)
      .list_entries<DefaultPrivileges>(make_catalog_key(CatalogKeyKind::kDefaultPrivileges));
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
