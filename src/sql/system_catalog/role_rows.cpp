// The virtual tables about roles.

#include "sql/catalog/authorizer.h"
#include "sql/catalog/own_passwords.h"
#include "sql/catalog/role_defaults.h"
#include "sql/system_catalog/virtual_scan.h"

namespace holdfast::sql {
namespace {

enum class Passwords : std::uint8_t { kHidden, kVisible };

struct RoleRow {
  RoleDefinition role;
  Value password;
  Value valid_until;
  Value settings;  // Without those that were set with IN DATABASE.
};

std::vector<RoleRow> list_role_rows(VirtualScan& scan, Passwords passwords) {
  if (passwords == Passwords::kVisible && !is_administrator(scan.context))
    throw_sql_error(sqlstate::kInsufficientPrivilege,
                    "permission denied for pg_authid and pg_shadow");
  const ReadMode mode = get_catalog_read_mode(scan.context.concurrency_mode);
  std::map<RoleId, Value> settings_by_role;
  for (const SessionDefaults& defaults : list_session_defaults(scan.context.access, mode)) {
    if (!defaults.is_in_database)
      settings_by_role[defaults.role_id] = make_option_array(defaults.values);
  }
  std::vector<RoleRow> rows;
  for (const RoleDefinition& role : scan.context.authorizer.list_roles(scan.catalog)) {
    rows.push_back({role,
                    make_nullable_text(passwords == Passwords::kVisible
                                           ? read_verifier(role, scan.context.access, mode)
                                           : "********"),
                    role.valid_until ? Value::from_integer(*role.valid_until) : Value(),
                    settings_by_role[role.id]});
  }
  return rows;
}

template <Passwords kPasswords>
void generate_roles(VirtualScan& scan) {
  for (const auto& [role, password, valid_until, settings] : list_role_rows(scan, kPasswords)) {
    scan.emit_row({{"oid", role.id},
                   {"rolname", role.name},
                   {"rolsuper", role.is_administrator},
                   {"rolinherit", !role.is_noinherit},
                   {"rolcanlogin", role.can_log_in},
                   {"rolreplication", role.can_replicate},
                   {"rolbypassrls", role.bypasses_row_security},
                   {"rolconnlimit", -1},
                   {"rolpassword", password},
                   {"rolvaliduntil", valid_until},
                   {"rolconfig", settings}});
  }
}

template <Passwords kPasswords>
void generate_users(VirtualScan& scan) {
  for (const auto& [role, password, valid_until, settings] : list_role_rows(scan, kPasswords)) {
    if (!role.can_log_in) continue;
    scan.emit_row({{"usename", role.name},
                   {"usesysid", role.id},
                   {"usesuper", role.is_administrator},
                   {"userepl", role.can_replicate},
                   {"usebypassrls", role.bypasses_row_security},
                   {"passwd", password},
                   {"valuntil", valid_until},
                   {"useconfig", settings}});
  }
}

void generate_pg_auth_members(VirtualScan& scan) {
  for (const RoleDefinition& member : scan.context.authorizer.list_roles(scan.catalog)) {
    for (const RoleMembership& membership : member.memberships) {
      scan.emit_row(
          {{"roleid", membership.role_id},
           {"member", member.id},
           {"grantor", membership.grantor_id != kNoObject ? membership.grantor_id : kInitialRoleId},
           {"admin_option", membership.has_admin_option}});
    }
  }
}

}  // namespace

VirtualTableSources get_role_sources() {
  constexpr const char* kRoleColumns =
      "rolname:name rolsuper:bool rolinherit:bool rolcreaterole:bool rolcreatedb:bool "
      "rolcanlogin:bool rolreplication:bool rolconnlimit:int4 rolpassword:text? "
      "rolvaliduntil:timestamptz? rolbypassrls:bool rolconfig:_text? oid:oid";
  constexpr const char* kUserColumns =
      "usename:name usesysid:oid usecreatedb:bool usesuper:bool userepl:bool usebypassrls:bool "
      "passwd:text? valuntil:timestamptz? useconfig:_text?";
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {1261, "pg_auth_members", generate_pg_auth_members,
       "roleid:oid member:oid grantor:oid admin_option:bool"},
      {1260, "pg_authid", generate_roles<Passwords::kVisible>, kRoleColumns},
      {12000, "pg_roles", generate_roles<Passwords::kHidden>, kRoleColumns},
      {12013, "pg_shadow", generate_users<Passwords::kVisible>, kUserColumns},
      {12102, "pg_user", generate_users<Passwords::kHidden>, kUserColumns},
  });
  return kSources;
}

}  // namespace holdfast::sql
