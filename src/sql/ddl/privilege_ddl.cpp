#include "sql/ddl/privilege_ddl.h"

#include "sql/catalog/authorizer.h"
#include "sql/ddl/role_ddl.h"
#include "sql/ddl/routine_ddl.h"
#include "sql/ddl/schema_ddl.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using Target = ast::Grant::Target;

constexpr std::size_t kMaxDroppedObjectCount = 1000;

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
    if (is_on_sequences && relation->kind != RelationKind::kSequence)
      throw_wrong_kind(name.name, RelationKind::kSequence);
    if (relation->kind == RelationKind::kIndex) throw_wrong_kind(name.name, RelationKind::kTable);
    if (relation->kind == RelationKind::kVirtualTable)
      throw_unsupported("a privilege on a system catalog");
    relations.push_back(*relation);
  }
  return relations;
}

void add_relation_changes(CatalogReader& catalog, const ast::Grant& statement,
                          const RelationEntry& relation, PrivilegesByPart& changes) {
  const PrivilegeSet privileges = get_changed_privileges(statement, relation.kind, relation.name);
  changes[{relation.id, 0}] = privileges;
  for (const auto& [name, column_privileges] : statement.column_privileges)
    changes[{relation.id,
             catalog.get_table({relation.schema, relation.name})->get_column(name).number}] =
        column_privileges;
}

// Also changes the privileges of PUBLIC that are stored with their objects.
PrivilegesByPart list_changes(CatalogEditor& editor, const ast::Grant& statement) {
  const bool changes_default =
      is_owner(editor.get_context()) && !statement.has_grant_option &&
      std::ranges::count(statement.grantees, ast::RoleName(kPublicRoleName)) > 0;
  PrivilegesByPart changes;
  if (statement.target == Target::kRoutines) {
    for (const ObjectId id : list_granted_routines(editor, statement)) {
      changes[{id, 0}] = kExecutePrivilege;
      if (changes_default) change_public_execution(editor, id, statement);
    }
  }
  for (const std::string& name : statement.container_names) {
    if (statement.target != Target::kSchema || statement.privileges == 0) break;
    const std::optional<SchemaDefinition> schema = editor.open_reader().find_schema(name);
    if (schema && (schema->id >= kFirstUserTree || name == kPublicSchema)) {
      changes[{schema->id, 0}] = kUsagePrivilege;
      if (changes_default && name == kPublicSchema) change_public_usage(editor, statement);
    } else if (statement.is_revoke) {
      throw_unsupported("revoking USAGE on a built-in schema");
    }
  }
  for (const RelationEntry& relation : list_granted_relations(editor.open_reader(), statement))
    add_relation_changes(editor.open_reader(), statement, relation, changes);
  std::erase_if(changes, [](const auto& change) { return change.second == 0; });
  return changes;
}

// Returns the grant options that `role` itself has on `part`.
PrivilegeSet get_own_grant_options(const RoleDefinition& role, ObjectPart part) {
  PrivilegeSet options = 0;
  for (const PrivilegeGrant& grant : role.grants) {
    if (grant.get_part() == part || grant.get_part() == ObjectPart(part.first, 0))
      options |= grant.grant_options;
  }
  return options;
}

// Reduces `changes` to those that the statement's role may make, and chooses their grantors.
std::vector<PrivilegeGrant> authorize_changes(CatalogEditor& editor,
                                              const PrivilegesByPart& changes) {
  const ExecutionContext& context = editor.get_context();
  CatalogReader& catalog = editor.open_reader();
  const auto authorization = context.authorizer.get_authorization(context);
  const std::vector<RoleDefinition> grantors = list_granted_roles(
      catalog, context.authorizer.get_current_role(catalog, context), MembershipPath::kInherited);
  std::vector<PrivilegeGrant> grants;
  for (const auto& [part, privileges] : changes) {
    PrivilegeGrant& grant =
        grants.emplace_back(PrivilegeGrant{part.first, part.second, kOwnerGrantor, privileges});
    if (authorization->is_owner) continue;
    if (authorization->get_column_privileges(part) == 0)
      check_any_privilege(context, part.first, privileges);
    grant.privileges = 0;
    for (const RoleDefinition& grantor : grantors) {
      const PrivilegeSet options = get_own_grant_options(grantor, part) & privileges;
      if (std::popcount(options) <= std::popcount(grant.privileges)) continue;
      grant.grantor_id = grantor.id;
      grant.privileges = options;
    }
    if (grant.privileges == privileges) continue;
    context.session.send_notice(
        "WARNING",
        {sqlstate::kWarning, "not all privileges were changed, because a grant option is missing"});
  }
  return grants;
}

void add_grants(RoleDefinition& role, std::span<const PrivilegeGrant> additions) {
  std::map<std::pair<ObjectPart, RoleId>, std::size_t> indexes;
  for (const PrivilegeGrant& grant : role.grants)
    indexes.emplace(std::pair(grant.get_part(), grant.grantor_id), &grant - role.grants.data());
  for (const PrivilegeGrant& addition : additions) {
    const auto [entry, is_new] =
        indexes.emplace(std::pair(addition.get_part(), addition.grantor_id), role.grants.size());
    if (is_new) role.grants.push_back(addition);
    role.grants[entry->second].privileges |= addition.privileges;
    role.grants[entry->second].grant_options |= addition.grant_options;
  }
}

// A removal on a relation also applies to its columns. Returns whether `role` has lost a grant
// option.
bool remove_grants(RoleDefinition& role, std::span<const PrivilegeGrant> removals) {
  bool has_lost_option = false;
  for (PrivilegeGrant& grant : role.grants) {
    for (const PrivilegeGrant& removal :
         std::ranges::equal_range(removals, grant.object_id, {}, &PrivilegeGrant::object_id)) {
      if (removal.grantor_id != grant.grantor_id ||
          (removal.column_number != 0 && removal.column_number != grant.column_number))
        continue;
      has_lost_option |= (grant.grant_options & removal.grant_options) != 0;
      grant.privileges &= ~removal.privileges;
      grant.grant_options &= ~removal.grant_options;
    }
  }
  return has_lost_option;
}

RoleDefinition read_grantee(CatalogEditor& editor, const ast::RoleName& name) {
  RoleDefinition role = get_grantee(editor, name);
  role.grants = role.list_grants();
  role.privileges.clear();
  return role;
}

// A snapshot reader still needs its privileges on a dropped object, so a role keeps them up to
// kMaxDroppedObjectCount. REVOKE cannot name such an object, so `revoked_privileges` end on all.
void store_grantee(CatalogEditor& editor, RoleDefinition& role,
                   PrivilegeSet revoked_privileges = 0) {
  if (role.id == kInitialRoleId) return;
  CatalogReader& catalog = editor.open_reader();
  const auto dropped = std::stable_partition(
      role.grants.begin(), role.grants.end(),
      [&](const PrivilegeGrant& grant) { return is_existing_object(catalog, grant.object_id); });
  for (PrivilegeGrant& grant : std::ranges::subrange(dropped, role.grants.end())) {
    grant.privileges &= ~revoked_privileges;
    grant.grant_options &= ~revoked_privileges;
  }
  if (std::cmp_greater(role.grants.end() - dropped, kMaxDroppedObjectCount))
    role.grants.erase(dropped, role.grants.end());
  std::erase_if(role.grants, [](const PrivilegeGrant& grant) { return grant.privileges == 0; });
  store_role(editor, role);
}

// Revokes each privilege to which no chain of grant options leads from the owner.
void revoke_dependent_grants(CatalogEditor& editor, const ast::Grant& statement) {
  std::vector<RoleDefinition> roles = editor.open_reader().list_roles();
  std::map<std::pair<RoleId, ObjectPart>, PrivilegeSet> valid_options;
  const auto get_valid_privileges = [&](const PrivilegeGrant& grant) {
    if (grant.grantor_id == kOwnerGrantor) return grant.privileges;
    return valid_options[{grant.grantor_id, grant.get_part()}] |
           valid_options[{grant.grantor_id, {grant.object_id, 0}}];
  };
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const RoleDefinition& role : roles) {
      editor.get_access().check_interrupts();
      for (const PrivilegeGrant& grant : role.grants) {
        PrivilegeSet& options = valid_options[{role.id, grant.get_part()}];
        const PrivilegeSet new_options =
            grant.grant_options & get_valid_privileges(grant) & ~options;
        options |= new_options;
        has_changed |= new_options != 0;
      }
    }
  }
  for (RoleDefinition& role : roles) {
    bool has_changed = false;
    for (PrivilegeGrant& grant : role.grants) {
      const PrivilegeSet privileges = grant.privileges & get_valid_privileges(grant);
      if (privileges == grant.privileges ||
          !is_existing_object(editor.open_reader(), grant.object_id))
        continue;
      if (!statement.is_cascade) {
        throw SqlException({.sqlstate = sqlstate::kDependentObjectsStillExist,
                            .message = "dependent privileges exist",
                            .hint = "Use CASCADE to revoke them too."});
      }
      grant.privileges = privileges;
      grant.grant_options &= privileges;
      has_changed = true;
    }
    if (has_changed) store_grantee(editor, role, std::numeric_limits<PrivilegeSet>::max());
  }
}

}  // namespace

PrivilegeSet get_changed_privileges(const ast::Grant& statement, RelationKind kind,
                                    std::string_view relation_name) {
  const PrivilegeSet valid_privileges =
      kind == RelationKind::kSequence ? kSequencePrivileges : kGrantableTablePrivileges;
  const PrivilegeSet privileges = statement.privileges.value_or(valid_privileges);
  if ((privileges & ~valid_privileges) == 0) return privileges;
  throw_formatted_error(sqlstate::kInvalidGrantOperation, "invalid privilege type for {} {}",
                        get_kind_name(kind), relation_name);
}

bool is_existing_object(CatalogReader& catalog, ObjectId id) {
  return catalog.find_relation(id) || catalog.find_stored_routine(id) ||
         std::ranges::count(catalog.list_schemas(), id, &SchemaDefinition::id) > 0;
}

void grant_privileges(CatalogEditor& editor, const ast::RoleName& grantee_name, ObjectId object_id,
                      PrivilegeSet privileges) {
  RoleDefinition role = read_grantee(editor, grantee_name);
  add_grants(role, std::array{PrivilegeGrant{.object_id = object_id, .privileges = privileges}});
  store_grantee(editor, role);
}

void change_privileges(CatalogEditor& editor, const ast::Grant& statement) {
  lock_roles(editor);
  check_containers(statement, editor);
  std::vector<PrivilegeGrant> changes = authorize_changes(editor, list_changes(editor, statement));
  PrivilegeSet revoked_privileges = 0;
  for (PrivilegeGrant& change : changes) {
    if (statement.is_revoke) revoked_privileges |= change.privileges;
    if (statement.is_revoke || statement.has_grant_option) change.grant_options = change.privileges;
    if (statement.is_revoke && statement.has_grant_option) change.privileges = 0;
  }
  bool has_revoked_option = false;
  for (const ast::RoleName& name : statement.grantees) {
    RoleDefinition role = read_grantee(editor, name);
    if (changes.empty()) continue;
    if (statement.is_revoke) {
      has_revoked_option |= remove_grants(role, changes);
    } else if (statement.has_grant_option && name == kPublicRoleName) {
      throw_sql_error(sqlstate::kInvalidGrantOperation,
                      "grant options can only be granted to roles");
    } else {
      add_grants(role, changes);
    }
    store_grantee(editor, role, revoked_privileges);
  }
  if (has_revoked_option) revoke_dependent_grants(editor, statement);
}

}  // namespace holdfast::sql
