// The virtual tables about the database, its schemas, its roles and its settings.

#include <fmt/core.h>

#include <array>
#include "sql/catalog/authorizer.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/role_defaults.h"
#include "sql/parser/redaction.h"
#include "sql/system_catalog/acl_text.h"
#include "sql/system_catalog/virtual_scan.h"
#include "sql/types/time_zone_database.h"

namespace holdfast::sql {
namespace {

constexpr int kUtf8Encoding = 6;

void generate_pg_database(VirtualScan& scan) {
  scan.emit_row({{"oid", kDatabaseOid},
                 {"datname", scan.context.database_name},
                 {"datdba", kInitialRoleId},
                 {"encoding", kUtf8Encoding},
                 {"datlocprovider", "c"},
                 {"datallowconn", true},
                 {"datconnlimit", -1},
                 {"datcollate", "C"},
                 {"datctype", "C.UTF-8"}});
}

std::vector<SessionDefaults> list_visible_defaults(const VirtualScan& scan) {
  return list_session_defaults(scan.context.access,
                               get_catalog_read_mode(scan.context.concurrency_mode));
}

void generate_pg_db_role_setting(VirtualScan& scan) {
  const std::vector<RoleDefinition> roles = scan.context.authorizer.list_roles(scan.catalog);
  for (const SessionDefaults& defaults : list_visible_defaults(scan)) {
    if (defaults.role_id != kAllRoles &&
        std::ranges::count(roles, defaults.role_id, &RoleDefinition::id) == 0) {
      continue;
    }
    scan.emit_row({{"setdatabase", defaults.is_in_database ? kDatabaseOid : 0},
                   {"setrole", defaults.role_id},
                   {"setconfig", make_option_array(defaults.values)}});
  }
}

// Lists the default privileges of a hidden role as those of the initial role.
std::vector<DefaultPrivileges> list_merged_privileges(VirtualScan& scan) {
  const ExecutionContext& context = scan.context;
  const std::optional<RoleId> hidden_id = context.authorizer.find_hidden_role_id(scan.catalog);
  std::vector<DefaultPrivileges> entries;
  std::map<std::string, std::size_t> indexes_by_key;
  for (DefaultPrivileges& defaults :
       list_default_privileges(context.access, get_catalog_read_mode(context.concurrency_mode))) {
    if (defaults.creator_id == hidden_id) defaults.creator_id = kInitialRoleId;
    const auto [entry, is_new] =
        indexes_by_key.emplace(make_defaults_key(defaults), entries.size());
    if (is_new) entries.push_back(defaults);
    for (const auto& [grantee_name, privileges] : defaults.privileges_by_grantee)
      entries[entry->second].privileges_by_grantee[grantee_name] |= privileges;
  }
  return entries;
}

void generate_pg_default_acl(VirtualScan& scan) {
  const ExecutionContext& context = scan.context;
  const std::vector<RoleDefinition> roles = context.authorizer.list_roles(scan.catalog);
  for (DefaultPrivileges& defaults : list_merged_privileges(scan)) {
    const auto creator = std::ranges::find(roles, defaults.creator_id, &RoleDefinition::id);
    if (creator == roles.end()) continue;
    // After a change of the option `user`, a grantee's name can have no role or be the creator's.
    std::erase_if(defaults.privileges_by_grantee, [&](const auto& entry) {
      return entry.first == creator->name ||
             (entry.first != kPublicRoleName &&
              !context.authorizer.find_role(scan.catalog, entry.first));
    });
    if (defaults.privileges_by_grantee.empty()) continue;
    scan.emit_row({{"oid", defaults.id},
                   {"defaclrole", defaults.creator_id},
                   {"defaclnamespace", defaults.schema_id},
                   {"defaclobjtype", std::string(1, static_cast<char>(defaults.kind))},
                   {"defaclacl", make_acl(defaults, creator->name)}});
  }
}

void generate_pg_extension(VirtualScan& scan) {
  for (const KnownExtension& extension : kKnownExtensions) {
    const std::optional<InstalledExtension> installed = scan.catalog.find_extension(extension.name);
    if (!installed) continue;
    scan.emit_row({{"oid", installed->id},
                   {"extname", extension.name},
                   {"extowner", kInitialRoleId},
                   {"extnamespace", installed->schema.id},
                   {"extversion", extension.version}});
  }
}

void generate_pg_namespace(VirtualScan& scan) {
  for (const SchemaDefinition& schema : scan.catalog.list_schemas()) {
    const bool is_system = schema.id < kFirstUserTree && schema.name != kPublicSchema;
    scan.emit_row({{"oid", schema.id},
                   {"nspname", schema.name},
                   {"nspowner", is_system ? kInitialRoleId : scan.get_owner().id},
                   {"nspacl", is_system ? Value() : scan.make_object_acl("n", schema.id)}});
  }
}

void generate_pg_settings(VirtualScan& scan) {
  const SessionServices& session = scan.context.session;
  for (const std::string_view name : session.list_setting_names()) {
    scan.emit_row({{"name", name}, {"setting", session.get_setting(name).value_or("")}});
  }
}

void generate_pg_timezone_names(VirtualScan& scan) {
  const absl::Time now = absl::FromUnixMicros(scan.context.transaction_time.time_since_epoch() /
                                              std::chrono::microseconds(1));
  for (const std::string& name : list_iana_zone_names()) {
    scan.context.access.check_interrupts();
    absl::TimeZone zone;
    if (!absl::LoadTimeZone(name, &zone)) continue;
    const absl::TimeZone::CivilInfo local_time = zone.At(now);
    const Duration offset = std::chrono::seconds(local_time.offset);
    scan.emit_row({{"name", name},
                   {"abbrev", std::string(local_time.zone_abbr)},
                   {"utc_offset", Value::from_interval({.microseconds = offset.count()})},
                   {"is_dst", local_time.is_dst}});
  }
}

void generate_pg_prepared_statements(VirtualScan& scan) {
  for (const PreparedStatementInfo& statement : scan.context.session.list_prepared_statements()) {
    // PREPARE takes only queries, which set no password.
    scan.emit_row({{"name", statement.name},
                   {"statement", statement.is_from_sql ? statement.statement_text
                                                       : hide_passwords(statement.statement_text)},
                   {"from_sql", statement.is_from_sql}});
  }
}

void generate_pg_cursors(VirtualScan& scan) {
  for (const CursorInfo& cursor : scan.context.session.list_cursors()) {
    scan.emit_row({{"name", cursor.name},
                   {"statement", cursor.statement_text},
                   {"is_holdable", cursor.is_held},
                   {"is_binary", cursor.is_binary}});
  }
}

}  // namespace

VirtualTableSources get_database_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {12009, "pg_cursors", generate_pg_cursors,
       "name:text statement:text is_holdable:bool is_binary:bool is_scrollable:bool"},
      {12011, "pg_prepared_statements", generate_pg_prepared_statements,
       "name:text statement:text from_sql:bool"},
      {12012, "pg_timezone_names", generate_pg_timezone_names,
       "name:text abbrev:text utc_offset:interval is_dst:bool"},
      {1262, "pg_database", generate_pg_database,
       "oid:oid datname:name datdba:oid encoding:int4 datlocprovider:char datistemplate:bool "
       "datallowconn:bool datconnlimit:int4 dattablespace:oid datcollate:text datctype:text "
       "daticulocale:text? datcollversion:text? datacl:_aclitem? datfrozenxid:oid datminmxid:oid"},
      {2964, "pg_db_role_setting", generate_pg_db_role_setting,
       "setdatabase:oid setrole:oid setconfig:_text?"},
      {826, "pg_default_acl", generate_pg_default_acl,
       "oid:oid defaclrole:oid defaclnamespace:oid defaclobjtype:char defaclacl:_aclitem"},
      {3079, "pg_extension", generate_pg_extension,
       "oid:oid extname:name extowner:oid extnamespace:oid extrelocatable:bool extversion:text "
       "extconfig:_oid? extcondition:_text?"},
      {2615, "pg_namespace", generate_pg_namespace,
       "oid:oid nspname:name nspowner:oid nspacl:_aclitem?"},
      {12004, "pg_settings", generate_pg_settings, "name:text setting:text"},
  });
  return kSources;
}

}  // namespace holdfast::sql
