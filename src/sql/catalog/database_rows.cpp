// The virtual tables about the database, its schemas, its roles and its settings.

#include <array>
#include "sql/catalog/authorizer.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/virtual_scan.h"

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

void generate_pg_extension(VirtualScan& scan) {
  for (const KnownExtension& extension : kKnownExtensions) {
    const std::optional<Entry> entry =
        scan.context.access.read_entry(kCatalogTree, make_extension_key(extension.name),
                                       get_catalog_read_mode(scan.context.concurrency_mode));
    if (!entry) continue;
    scan.emit_row({{"oid", decode_value<ObjectId>(entry->value)},
                   {"extname", extension.name},
                   {"extowner", kInitialRoleId},
                   {"extnamespace", find_builtin_schema(extension.schema)->id},
                   {"extversion", extension.version}});
  }
}

void generate_pg_namespace(VirtualScan& scan) {
  for (const SchemaDefinition& schema : scan.catalog.list_schemas()) {
    const bool is_system = schema.id < kFirstUserTree && schema.name != kPublicSchema;
    scan.emit_row({{"oid", schema.id},
                   {"nspname", schema.name},
                   {"nspowner", is_system ? kInitialRoleId : scan.catalog.get_schema_owner_id()},
                   {"nspacl", is_system ? Value() : scan.make_object_acl("n", schema.id)}});
  }
}

void generate_pg_roles(VirtualScan& scan) {
  for (const RoleDefinition& role : scan.context.authorizer.list_roles(scan.catalog)) {
    scan.emit_row({{"oid", role.id},
                   {"rolname", role.name},
                   {"rolsuper", role.is_administrator},
                   {"rolinherit", true},
                   {"rolcanlogin", role.can_log_in},
                   {"rolconnlimit", -1}});
  }
}

void generate_pg_user(VirtualScan& scan) {
  for (const RoleDefinition& role : scan.context.authorizer.list_roles(scan.catalog)) {
    if (!role.can_log_in) continue;
    scan.emit_row({{"usename", role.name},
                   {"usesysid", role.id},
                   {"usesuper", role.is_administrator},
                   {"passwd", "********"}});
  }
}

void generate_pg_settings(VirtualScan& scan) {
  const SessionServices& session = scan.context.session;
  for (const std::string_view name : session.list_setting_names()) {
    scan.emit_row({{"name", name}, {"setting", session.get_setting(name).value_or("")}});
  }
}

}  // namespace

VirtualTableSources get_database_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {1262, "pg_database", generate_pg_database,
       "oid:oid datname:name datdba:oid encoding:int4 datlocprovider:char datistemplate:bool "
       "datallowconn:bool datconnlimit:int4 dattablespace:oid datcollate:text datctype:text "
       "daticulocale:text? datcollversion:text? datacl:_aclitem? datfrozenxid:oid datminmxid:oid"},
      {3079, "pg_extension", generate_pg_extension,
       "oid:oid extname:name extowner:oid extnamespace:oid extrelocatable:bool extversion:text "
       "extconfig:_oid? extcondition:_text?"},
      {2615, "pg_namespace", generate_pg_namespace,
       "oid:oid nspname:name nspowner:oid nspacl:_aclitem?"},
      {12000, "pg_roles", generate_pg_roles,
       "rolname:name rolsuper:bool rolinherit:bool rolcreaterole:bool rolcreatedb:bool "
       "rolcanlogin:bool rolreplication:bool rolconnlimit:int4 rolvaliduntil:timestamptz? "
       "rolbypassrls:bool oid:oid"},
      {12004, "pg_settings", generate_pg_settings, "name:text setting:text"},
      {12102, "pg_user", generate_pg_user,
       "usename:name usesysid:oid usecreatedb:bool usesuper:bool userepl:bool usebypassrls:bool "
       "passwd:text valuntil:timestamptz?"},
  });
  return kSources;
}

}  // namespace holdfast::sql
