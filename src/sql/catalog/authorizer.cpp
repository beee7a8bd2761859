#include "sql/catalog/authorizer.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::sql {
namespace {

[[noreturn]] void throw_permission_denied(const ExecutionContext& context, ObjectId relation_id) {
  const auto relation = CatalogReader(context.access, ReadMode::kLatest).find_relation(relation_id);
  throw_sql_error(sqlstate::kInsufficientPrivilege,
                  relation ? fmt::format("permission denied for {} {}",
                                         get_kind_name(relation->kind), relation->name)
                           : "permission denied for a dropped relation");
}

}  // namespace

PrivilegeSet Authorization::get_privileges(ObjectId relation_id) const {
  if (is_owner) return kGrantableTablePrivileges | kSequencePrivileges | kExecutePrivilege;
  const auto entry = privileges.find(relation_id);
  return entry == privileges.end() ? 0 : entry->second;
}

Authorization read_authorization(CatalogReader& catalog, const RoleDefinition& role) {
  Authorization authorization{
      .is_administrator = role.is_administrator,
      .is_owner = role.is_administrator || catalog.get_schema_owner_id() == role.id,
      .privileges = role.privileges};
  if (const std::optional<RoleDefinition> everybody = catalog.find_role(kPublicRoleName)) {
    for (const auto& [relation_id, privileges] : everybody->privileges) {
      authorization.privileges[relation_id] |= privileges;
    }
  }
  return authorization;
}

Authorizer::Authorizer(std::string initial_role_name)
    : initial_role_{.id = kInitialRoleId,
                    .name = std::move(initial_role_name),
                    .can_log_in = true,
                    .is_administrator = true} {}

std::optional<RoleDefinition> Authorizer::find_role(CatalogReader& catalog,
                                                    std::string_view name) const {
  if (name == initial_role_.name) return initial_role_;
  if (name == kPublicRoleName) return std::nullopt;
  return catalog.find_role(name);
}

std::vector<RoleDefinition> Authorizer::list_roles(CatalogReader& catalog) const {
  std::vector<RoleDefinition> roles = catalog.list_roles();
  // The initial role hides a stored role with its name, as in find_role().
  std::erase_if(roles, [&](const RoleDefinition& role) {
    return role.name == kPublicRoleName || role.name == initial_role_.name;
  });
  roles.insert(roles.begin(), initial_role_);
  return roles;
}

RoleDefinition Authorizer::get_role(CatalogReader& catalog, std::string_view name) const {
  std::optional<RoleDefinition> role = find_role(catalog, name);
  if (role) return std::move(*role);
  throw_sql_error(sqlstate::kUndefinedObject, fmt::format("role \"{}\" does not exist", name));
}

RoleDefinition Authorizer::get_schema_owner(CatalogReader& catalog) const {
  const RoleId owner_id = catalog.get_schema_owner_id();
  for (RoleDefinition& role : list_roles(catalog)) {
    if (role.id == owner_id) return std::move(role);
  }
  // With ReadMode::kLatest, the owner may have been replaced and dropped since its id was read.
  return initial_role_;
}

std::optional<RoleId> Authorizer::find_hidden_role_id(CatalogReader& catalog) const {
  const std::optional<RoleDefinition> role = catalog.find_role(initial_role_.name);
  return role && role->id != kInitialRoleId ? std::optional(role->id) : std::nullopt;
}

std::shared_ptr<const Authorization> Authorizer::get_authorization(
    const ExecutionContext& context) {
  auto& cache_by_role = caches_[context.access.is_on_write_thread() ? 1 : 0];
  std::shared_ptr<const CachedAuthorization> cached = cache_by_role[context.role_id];
  if (!cached || !cached->read_set.is_current(context.access, ReadMode::kLatest)) {
    CatalogReader catalog(context.access, ReadMode::kLatest);
    Authorization authorization;
    // A role that was created under the name of a dropped one has another id.
    if (const auto role = find_role(catalog, context.user_name);
        role && role->id == context.role_id) {
      authorization = read_authorization(catalog, *role);
    }
    cached = std::make_shared<const CachedAuthorization>(std::move(authorization),
                                                         catalog.get_read_set());
    cache_by_role[context.role_id] = cached;
  }
  return {cached, &cached->authorization};
}

bool is_administrator(const ExecutionContext& context) {
  return context.authorizer.get_authorization(context)->is_administrator;
}

bool is_owner(const ExecutionContext& context) {
  return context.authorizer.get_authorization(context)->is_owner;
}

bool has_any_privilege(const ExecutionContext& context, ObjectId relation_id,
                       PrivilegeSet privileges) {
  return context.role_id == kInitialRoleId ||
         (context.authorizer.get_authorization(context)->get_privileges(relation_id) &
          privileges) != 0;
}

void check_any_privilege(const ExecutionContext& context, ObjectId relation_id,
                         PrivilegeSet privileges) {
  if (!has_any_privilege(context, relation_id, privileges)) {
    throw_permission_denied(context, relation_id);
  }
}

void check_all_privileges(const ExecutionContext& context, const PrivilegesByRelation& privileges) {
  if (context.role_id == kInitialRoleId || privileges.empty()) return;
  const auto authorization = context.authorizer.get_authorization(context);
  for (const auto& [relation_id, required_privileges] : privileges) {
    if ((required_privileges & ~authorization->get_privileges(relation_id)) != 0) {
      throw_permission_denied(context, relation_id);
    }
  }
}

}  // namespace holdfast::sql
