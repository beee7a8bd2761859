#include "sql/ddl/defaults_ddl.h"

#include <fmt/format.h>

#include "sql/catalog/authorizer.h"
#include "sql/ddl/privilege_ddl.h"
#include "sql/ddl/role_ddl.h"
#include "sql/distribution/distribution_context.h"

namespace holdfast::sql {
namespace {

using Target = ast::Grant::Target;

template <typename Defaults>
void store_or_erase(CatalogEditor& editor, const Defaults& defaults, bool is_empty) {
  DataAccess& access = editor.get_access();
  const std::string key = make_defaults_key(defaults);
  if (!is_empty) {
    access.get_writer().put_entry(kCatalogTree, key, encode_catalog_entry(defaults));
  } else if (access.get_reader().read_entry(kCatalogTree, key, ReadMode::kLatest)) {
    access.get_writer().erase_entry(kCatalogTree, key);
  }
  editor.flush_changes();
}

void store_defaults(CatalogEditor& editor, const SessionDefaults& defaults) {
  store_or_erase(editor, defaults, defaults.values.empty());
}

void store_defaults(CatalogEditor& editor, const DefaultPrivileges& defaults) {
  store_or_erase(editor, defaults, defaults.privileges_by_grantee.empty());
}

// Returns the id of the role whose defaults are to change. Without a `name`, that is kAllRoles.
RoleId authorize_role(CatalogEditor& editor, const std::optional<ast::RoleName>& name) {
  const ExecutionContext& context = editor.get_context();
  const RoleId id = name ? get_role(editor, *name).id : kAllRoles;
  if ((name && id == context.role_id) || is_administrator(context)) return id;
  throw SqlException({.sqlstate = sqlstate::kInsufficientPrivilege,
                      .message = fmt::format("permission denied to change the defaults of {}",
                                             name ? "another role" : "all roles"),
                      .detail = "Only a role with SUPERUSER may do that."});
}

// The value is absent for RESET.
CheckedSetting check_assignment(const ExecutionContext& context,
                                const ast::SetSessionDefault& statement) {
  const std::optional<std::string> value =
      statement.is_from_current ? context.session.get_setting(statement.name) : statement.value;
  CheckedSetting setting = context.session.check_setting(statement.name, value);
  if (setting.needs_administrator && !is_administrator(context)) {
    throw_sql_error(sqlstate::kInsufficientPrivilege,
                    fmt::format("permission denied to set parameter \"{}\"", setting.name));
  }
  return setting;
}

DefaultAclKind get_acl_kind(Target target) {
  if (target == Target::kSchema) return DefaultAclKind::kSchemas;
  if (target == Target::kRoutines) return DefaultAclKind::kRoutines;
  return target == Target::kSequences ? DefaultAclKind::kSequences : DefaultAclKind::kTables;
}

// Locks the schemas against DROP SCHEMA. Without `names`, returns kNoObject alone.
std::vector<ObjectId> lock_schemas(CatalogEditor& editor, const std::vector<std::string>& names) {
  std::vector<ObjectId> ids;
  for (const std::string& name : names) {
    editor.get_access().get_locks().lock_key(kCatalogTree, make_schema_key(name),
                                             LockMode::kForKeyShare);
    const std::optional<SchemaDefinition> schema = editor.open_reader().find_schema(name);
    if (!schema) throw_undefined_schema(name);
    ids.push_back(schema->id);
  }
  if (ids.empty()) ids.push_back(kNoObject);
  return ids;
}

// Returns the id of the stored role that `role_id` hides, which only the initial role can do.
std::optional<RoleId> find_hidden_role_id(CatalogEditor& editor, RoleId role_id) {
  if (role_id != kInitialRoleId) return std::nullopt;
  return editor.get_context().authorizer.find_hidden_role_id(editor.open_reader());
}

// After a forced promotion, only some pairs of a distributed database may have the entry. All take
// the first pair's id.
void assign_defaults_id(CatalogEditor& editor, DefaultPrivileges& defaults) {
  const bool is_stored = !defaults.privileges_by_grantee.empty();
  std::optional<ObjectId> id;  // Absent: a new one.
  if (defaults.id != kNoObject || !is_stored) id = defaults.id;
  if (DistributionContext* distribution = editor.get_context().distribution) {
    const Value value =
        distribution->choose_value(id ? Value::from_integer(to_integer(*id)) : Value());
    id = value.is_null() ? std::nullopt : std::optional(static_cast<ObjectId>(value.get_integer()));
  }
  if (id != kNoObject) defaults.id = id ? *id : editor.get_access().get_writer().allocate_id();
}

void change_default_privileges(CatalogEditor& editor, const DefaultPrivileges& identity,
                               const ast::Grant& action, PrivilegeSet changed_privileges) {
  DefaultPrivileges defaults = read_defaults(editor.get_access(), identity);
  for (const ast::RoleName& name : action.grantees) {
    const RoleDefinition grantee = get_grantee(editor, name);
    if (grantee.id == defaults.creator_id) continue;  // A role that may create has every privilege.
    // The name would stand for the hidden role after another change of the option `user`.
    if (!action.is_revoke && find_hidden_role_id(editor, grantee.id)) continue;
    PrivilegeSet& privileges = defaults.privileges_by_grantee[grantee.name];
    privileges =
        action.is_revoke ? privileges & ~changed_privileges : privileges | changed_privileges;
    if (privileges == 0) defaults.privileges_by_grantee.erase(grantee.name);
  }
  assign_defaults_id(editor, defaults);
  store_defaults(editor, defaults);
}

void grant_stored_defaults(CatalogEditor& editor, const DefaultPrivileges& identity,
                           ObjectId object_id) {
  if (read_defaults(editor.get_access(), identity).id == kNoObject) return;
  lock_roles(editor);
  // A grantee may have been dropped during the wait.
  const DefaultPrivileges defaults = read_defaults(editor.get_access(), identity);
  for (const auto& [grantee_name, privileges] : defaults.privileges_by_grantee) {
    // The initial role needs no privilege, and its former names have no role.
    if (!editor.open_reader().find_role(grantee_name) && grantee_name != kPublicRoleName) continue;
    grant_privileges(editor, grantee_name, object_id, privileges);
  }
}

// The initial role also has the default privileges of the stored role that it hides.
void grant_defaults(CatalogEditor& editor, ObjectId schema_id, DefaultAclKind kind,
                    ObjectId object_id) {
  DefaultPrivileges identity{
      .creator_id = editor.get_context().role_id, .schema_id = schema_id, .kind = kind};
  grant_stored_defaults(editor, identity, object_id);
  if (const std::optional<RoleId> hidden_id = find_hidden_role_id(editor, identity.creator_id)) {
    identity.creator_id = *hidden_id;
    grant_stored_defaults(editor, identity, object_id);
  }
}

}  // namespace

void set_session_default(CatalogEditor& editor, const ast::SetSessionDefault& statement) {
  const ExecutionContext& context = editor.get_context();
  if (statement.database_name) check_database_name(context, *statement.database_name);
  std::optional<CheckedSetting> setting;
  if (!statement.name.empty()) setting = check_assignment(context, statement);

  // Any role can run this, so it must not hold up all role changes as lock_roles() would.
  const SessionDefaults identity{authorize_role(editor, statement.role),
                                 statement.database_name.has_value()};
  editor.get_access().get_locks().lock_key(kCatalogTree, make_defaults_key(identity),
                                           LockMode::kForUpdate);
  if (authorize_role(editor, statement.role) != identity.role_id) throw_concurrent_change("a role");
  SessionDefaults defaults = read_defaults(editor.get_access(), identity);
  if (!setting) {
    const bool may_reset_all = is_administrator(context);
    std::erase_if(defaults.values, [&](const auto& entry) {
      return may_reset_all ||
             !context.session.check_setting(entry.first, std::nullopt).needs_administrator;
    });
  } else if (setting->value) {
    defaults.values[setting->name] = *setting->value;
  } else {
    defaults.values.erase(setting->name);
  }
  store_defaults(editor, defaults);
}

void alter_default_privileges(CatalogEditor& editor, const ast::AlterDefaultPrivileges& statement) {
  const ast::Grant& action = statement.action;
  const DefaultAclKind kind = get_acl_kind(action.target);
  if (kind == DefaultAclKind::kSchemas && !action.container_names.empty()) {
    throw_sql_error(sqlstate::kInvalidGrantOperation,
                    "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");
  }
  if (kind == DefaultAclKind::kRoutines && action.is_revoke && action.container_names.empty() &&
      std::ranges::count(action.grantees, ast::RoleName(kPublicRoleName)) > 0) {
    throw_unsupported("revoking the default privilege of PUBLIC on functions");
  }
  PrivilegeSet privileges = kind == DefaultAclKind::kSchemas ? kUsagePrivilege : kExecutePrivilege;
  if (kind == DefaultAclKind::kTables || kind == DefaultAclKind::kSequences) {
    privileges = get_changed_privileges(
        action, kind == DefaultAclKind::kTables ? RelationKind::kTable : RelationKind::kSequence,
        "defaults");
  }
  for (const ast::RoleName& creator : statement.creators) authorize_role(editor, creator);
  const std::vector<ObjectId> schema_ids = lock_schemas(editor, action.container_names);
  lock_roles(editor);
  for (const ast::RoleName& creator : statement.creators) {
    const RoleId creator_id = authorize_role(editor, creator);
    const std::optional<RoleId> hidden_id = find_hidden_role_id(editor, creator_id);
    for (const ObjectId schema_id : schema_ids) {
      DefaultPrivileges identity{.creator_id = creator_id, .schema_id = schema_id, .kind = kind};
      change_default_privileges(editor, identity, action, privileges);
      if (!hidden_id || !action.is_revoke) continue;
      identity.creator_id = *hidden_id;
      change_default_privileges(editor, identity, action, privileges);
    }
  }
}

void grant_on_created_relations(CatalogEditor& editor) {
  for (const RelationEntry& relation : editor.get_created_relations()) {
    const DefaultAclKind kind = relation.kind == RelationKind::kSequence
                                    ? DefaultAclKind::kSequences
                                    : DefaultAclKind::kTables;
    const ObjectId schema_id = editor.open_reader().find_schema(relation.schema)->id;
    grant_defaults(editor, kNoObject, kind, relation.id);
    grant_defaults(editor, schema_id, kind, relation.id);
  }
}

void grant_on_created_routine(CatalogEditor& editor, const RoutineDefinition& routine) {
  grant_defaults(editor, kNoObject, DefaultAclKind::kRoutines, routine.id);
  grant_defaults(editor, editor.open_reader().find_schema(routine.schema)->id,
                 DefaultAclKind::kRoutines, routine.id);
}

void grant_on_created_schema(CatalogEditor& editor, ObjectId schema_id) {
  grant_defaults(editor, kNoObject, DefaultAclKind::kSchemas, schema_id);
}

void drop_role_defaults(CatalogEditor& editor, const RoleDefinition& role) {
  DataAccess& access = editor.get_access();
  for (const bool is_in_database : {false, true}) {
    const SessionDefaults no_defaults{role.id, is_in_database};
    access.get_locks().lock_key(kCatalogTree, make_defaults_key(no_defaults), LockMode::kForUpdate);
    store_defaults(editor, no_defaults);
  }
  drop_default_privileges(editor, role);
}

void drop_default_privileges(CatalogEditor& editor, const RoleDefinition& role) {
  for (DefaultPrivileges& defaults :
       list_default_privileges(editor.get_access(), ReadMode::kLatest)) {
    if (defaults.creator_id == role.id) {
      defaults.privileges_by_grantee.clear();
    } else if (defaults.privileges_by_grantee.erase(role.name) == 0) {
      continue;
    }
    store_defaults(editor, defaults);
  }
}

void drop_schema_defaults(CatalogEditor& editor, ObjectId schema_id) {
  for (DefaultPrivileges& defaults :
       list_default_privileges(editor.get_access(), ReadMode::kLatest)) {
    if (defaults.schema_id != schema_id) continue;
    lock_roles(editor);
    defaults.privileges_by_grantee.clear();
    store_defaults(editor, defaults);
  }
}

}  // namespace holdfast::sql
