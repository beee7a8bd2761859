#include "sql/ddl/role_ddl.h"

#include <fmt/format.h>

#include "common/background_job.h"
#include "protocol/scram.h"
#include "sql/catalog/authorizer.h"
#include "sql/ddl/defaults_ddl.h"
#include "sql/ddl/routine_ddl.h"
#include "sql/distribution/distribution_context.h"

namespace holdfast::sql {
namespace {

std::string choose_salt(const ExecutionContext& context) {
  const std::string salt = scram::generate_salt(context.random);
  return context.distribution != nullptr ? context.distribution->choose_salt(salt) : salt;
}

using Target = ast::Grant::Target;

constexpr std::size_t kMaxPasswordSize = 1024;
constexpr std::size_t kMd5HashSize = 35;
constexpr std::size_t kMaxDroppedObjectCount = 1000;

std::string_view resolve_name(const CatalogEditor& editor, const ast::RoleName& name) {
  return name ? *name : editor.get_context().user_name;
}

void store_role(CatalogEditor& editor, const RoleDefinition& role) {
  editor.get_access().get_writer().put_entry(kCatalogTree, make_role_key(role.name),
                                             encode_catalog_entry(role));
}

// It can never be locked out, and all nodes must agree on it before there is a catalog.
void reject_initial_role(const RoleDefinition& role) {
  if (role.id != kInitialRoleId) return;
  throw SqlException(
      {.sqlstate = sqlstate::kReservedName,
       .message = fmt::format("role \"{}\" cannot be changed with SQL", role.name),
       .hint =
           "The options user and password_file of the nodes define the initial administrator."});
}

// No error contains the password.
std::string make_stored_verifier(const std::string& password, const ExecutionContext& context) {
  if (password.size() > kMaxPasswordSize) {
    throw_sql_error(sqlstate::kProgramLimitExceeded,
                    fmt::format("password exceeds the limit of {} bytes", kMaxPasswordSize));
  }
  if (password.empty() || scram::parse_verifier(password)) return password;
  if (password.starts_with("SCRAM-SHA-256$")) {
    throw_sql_error(sqlstate::kInvalidParameterValue, "password is a malformed SCRAM verifier");
  }
  if (password.starts_with("md5") && password.size() == kMd5HashSize &&
      password.find_first_not_of("0123456789abcdef", 3) == std::string::npos) {
    throw_unsupported("an MD5 password hash");
  }
  return compute_in_background(context.access.get_scheduler(),
                               [password, salt = choose_salt(context)](const std::atomic<bool>&) {
                                 return scram::format_verifier(scram::make_verifier(
                                     password, salt, scram::kDefaultIterationCount));
                               });
}

void apply_attributes(RoleDefinition& role, const ast::RoleAttributes& attributes,
                      const ExecutionContext& context) {
  role.can_log_in = attributes.can_log_in.value_or(role.can_log_in);
  role.is_administrator = attributes.is_administrator.value_or(role.is_administrator);
  role.can_replicate = attributes.can_replicate.value_or(role.can_replicate);
  if (attributes.password) role.verifier = make_stored_verifier(*attributes.password, context);
}

void check_containers(const ast::Grant& statement, CatalogEditor& editor) {
  for (const std::string& name : statement.container_names) {
    if (statement.target != Target::kDatabase) {
      editor.open_reader().check_schema_exists(name);
    } else {
      check_database_name(editor.get_context(), name);
    }
  }
}

// Takes no lock: ids are never reused, so a privilege on a dropped relation has no effect.
std::vector<RelationEntry> list_granted_relations(CatalogReader& catalog,
                                                  const ast::Grant& statement) {
  std::vector<RelationEntry> relations;
  if (statement.target != Target::kTables && statement.target != Target::kSequences)
    return relations;
  const bool is_on_sequences = statement.target == Target::kSequences;
  if (statement.relations.empty()) {
    relations = catalog.list_relations();
    std::erase_if(relations, [&](const RelationEntry& relation) {
      return relation.kind == RelationKind::kIndex ||
             std::ranges::count(statement.container_names, relation.schema) == 0 ||
             (relation.kind == RelationKind::kSequence) != is_on_sequences;
    });
  }
  for (const ast::RelationName& name : statement.relations) {
    const std::optional<RelationEntry> relation = catalog.find_relation(name.schema, name.name);
    if (!relation) throw_undefined_relation({name.schema, name.name});
    if (is_on_sequences && relation->kind != RelationKind::kSequence) {
      throw_wrong_kind(name.name, RelationKind::kSequence);
    }
    if (relation->kind == RelationKind::kIndex) throw_wrong_kind(name.name, RelationKind::kTable);
    if (relation->kind == RelationKind::kVirtualTable) {
      throw_unsupported("a privilege on a system catalog");
    }
    relations.push_back(*relation);
  }
  return relations;
}

// Erases the entries of all dropped objects if there are more than `max_count`.
void prune_dropped_objects(CatalogReader& catalog, PrivilegesByRelation& privileges,
                           std::size_t max_count) {
  const std::vector<SchemaDefinition> schemas = catalog.list_schemas();
  std::vector<ObjectId> dropped_ids;
  for (const auto& entry : privileges) {
    if (!catalog.find_relation(entry.first) && !catalog.find_stored_routine(entry.first) &&
        std::ranges::count(schemas, entry.first, &SchemaDefinition::id) == 0) {
      dropped_ids.push_back(entry.first);
    }
  }
  if (dropped_ids.size() <= max_count) return;
  for (const ObjectId id : dropped_ids) privileges.erase(id);
}

}  // namespace

void lock_roles(CatalogEditor& editor) {
  editor.get_access().get_locks().lock_key(kCatalogTree, make_schema_owner_key(),
                                           LockMode::kForUpdate);
}

RoleDefinition get_role(CatalogEditor& editor, const ast::RoleName& name) {
  return editor.get_context().authorizer.get_role(editor.open_reader(), resolve_name(editor, name));
}

RoleDefinition get_grantee(CatalogEditor& editor, const ast::RoleName& name) {
  if (name != kPublicRoleName) return get_role(editor, name);
  return editor.open_reader().find_role(*name).value_or(RoleDefinition{.name = *name});
}

void check_database_name(const ExecutionContext& context, std::string_view name) {
  if (name == context.database_name) return;
  throw_sql_error(sqlstate::kInvalidCatalogName,
                  fmt::format("database \"{}\" does not exist", name));
}

PrivilegeSet get_changed_privileges(const ast::Grant& statement, RelationKind kind,
                                    std::string_view relation_name) {
  const PrivilegeSet valid_privileges =
      kind == RelationKind::kSequence ? kSequencePrivileges : kGrantableTablePrivileges;
  const PrivilegeSet privileges = statement.privileges.value_or(valid_privileges);
  if ((privileges & ~valid_privileges) != 0) {
    throw_sql_error(
        sqlstate::kInvalidGrantOperation,
        fmt::format("invalid privilege type for {} {}", get_kind_name(kind), relation_name));
  }
  return privileges;
}

void change_role_privileges(CatalogEditor& editor, const ast::RoleName& grantee_name,
                            const PrivilegesByRelation& changes, bool is_revoke) {
  RoleDefinition role = get_grantee(editor, grantee_name);
  if (role.id == kInitialRoleId || changes.empty()) return;
  for (const auto& [relation_id, changed_privileges] : changes) {
    PrivilegeSet& privileges = role.privileges[relation_id];
    privileges = is_revoke ? privileges & ~changed_privileges : privileges | changed_privileges;
  }
  std::erase_if(role.privileges, [](const auto& entry) { return entry.second == 0; });
  // A snapshot reader still needs its privileges on a dropped object. REVOKE cannot name such an
  // object, so it ends them all. GRANT does so only to bound the size of the role.
  prune_dropped_objects(editor.open_reader(), role.privileges,
                        is_revoke ? 0 : kMaxDroppedObjectCount);
  store_role(editor, role);
}

void create_role(CatalogEditor& editor, const ast::CreateRole& statement) {
  if (statement.name.starts_with("pg_")) {
    throw_sql_error(sqlstate::kReservedName,
                    fmt::format("role name \"{}\" is reserved", statement.name));
  }
  lock_roles(editor);
  if (editor.get_context().authorizer.find_role(editor.open_reader(), statement.name)) {
    throw_sql_error(sqlstate::kDuplicateObject,
                    fmt::format("role \"{}\" already exists", statement.name));
  }
  RoleDefinition role{.id = editor.get_access().get_writer().allocate_id(), .name = statement.name};
  apply_attributes(role, statement.attributes, editor.get_context());
  // The initial role may have had this name.
  drop_default_privileges(editor, role);
  store_role(editor, role);
}

void alter_role(CatalogEditor& editor, const ast::AlterRole& statement) {
  lock_roles(editor);
  RoleDefinition role = get_role(editor, statement.name);
  reject_initial_role(role);
  apply_attributes(role, statement.attributes, editor.get_context());
  store_role(editor, role);
}

void drop_roles(CatalogEditor& editor, const ast::DropRole& statement) {
  lock_roles(editor);
  const ExecutionContext& context = editor.get_context();
  for (const ast::RoleName& name : statement.names) {
    if (statement.if_exists && name && !context.authorizer.find_role(editor.open_reader(), *name)) {
      editor.send_notice(fmt::format("role \"{}\" does not exist, skipping", *name));
      continue;
    }
    const RoleDefinition role = get_role(editor, name);
    if (role.id == context.role_id) {
      throw_sql_error(sqlstate::kObjectInUse, "current user cannot be dropped");
    }
    reject_initial_role(role);
    if (role.id == editor.open_reader().get_schema_owner_id()) {
      throw SqlException(
          {.sqlstate = sqlstate::kDependentObjectsStillExist,
           .message = fmt::format("role \"{}\" cannot be dropped because it owns schema public",
                                  role.name),
           .hint = "Run ALTER SCHEMA public OWNER TO another role first."});
    }
    drop_role_defaults(editor, role);
    editor.get_access().get_writer().erase_entry(kCatalogTree, make_role_key(role.name));
  }
}

void change_privileges(CatalogEditor& editor, const ast::Grant& statement) {
  lock_roles(editor);
  check_containers(statement, editor);
  PrivilegesByRelation changes;
  if ((statement.target == Target::kSchema || statement.target == Target::kDatabase) &&
      !statement.is_revoke && !statement.privileges) {
    editor.send_notice(
        "CREATE was not granted: only the owner of schema public can create objects");
  }
  if (statement.target == Target::kRoutines) {
    for (const ObjectId id : change_public_execution(editor, statement))
      changes[id] = kExecutePrivilege;
  }
  for (const std::string& name : statement.container_names) {
    if (statement.target != Target::kSchema || statement.privileges == 0) break;
    const std::optional<SchemaDefinition> schema = editor.open_reader().find_schema(name);
    if (schema && schema->id >= kFirstUserTree) {
      changes[schema->id] = kUsagePrivilege;
    } else if (statement.is_revoke) {
      throw_unsupported("revoking USAGE on a built-in schema");
    }
  }
  for (const RelationEntry& relation : list_granted_relations(editor.open_reader(), statement)) {
    changes[relation.id] = get_changed_privileges(statement, relation.kind, relation.name);
  }
  for (const ast::RoleName& name : statement.grantees) {
    change_role_privileges(editor, name, changes, statement.is_revoke);
  }
}

void set_schema_owner(CatalogEditor& editor, const ast::SetSchemaOwner& statement) {
  if (statement.schema != kPublicSchema) {
    editor.open_reader().check_schema_exists(statement.schema);
    warn_about_new_owners(editor, {statement.owner});
    return;
  }
  lock_roles(editor);
  editor.get_access().get_writer().put_entry(
      kCatalogTree, make_schema_owner_key(),
      encode_catalog_entry(get_role(editor, statement.owner).id));
}

void warn_about_new_owners(CatalogEditor& editor, const std::vector<ast::RoleName>& names) {
  const ExecutionContext& context = editor.get_context();
  for (const ast::RoleName& name : names) {
    const RoleDefinition owner = context.authorizer.get_schema_owner(editor.open_reader());
    if (resolve_name(editor, name) == owner.name) continue;
    context.session.send_notice(
        "WARNING", {.sqlstate = sqlstate::kWarning,
                    .message = fmt::format("OWNER TO has no effect: every object belongs to "
                                           "\"{}\", the owner of schema public",
                                           owner.name)});
  }
}

}  // namespace holdfast::sql
