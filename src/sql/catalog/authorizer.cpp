#include "sql/catalog/authorizer.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/range/iterator_range_core.hpp>

namespace holdfast::sql {
namespace {

[[noreturn]] void throw_permission_denied(const ExecutionContext& context, ObjectId relation_id) {
  const auto relation = CatalogReader(context.access, ReadMode::kLatest).find_relation(relation_id);
  throw_sql_error(sqlstate::kInsufficientPrivilege,
                  relation ? fmt::format("permission denied for {} {}",
                                         get_kind_name(relation->kind), relation->name)
                           : "permission denied for a dropped relation");
}

bool is_own_temporary_relation(const ExecutionContext& context, ObjectId relation_id) {
  if (context.session.get_temporary_schema().name.empty()) return false;
  const auto relation = CatalogReader(context.access, ReadMode::kLatest).find_relation(relation_id);
  return relation && relation->schema == context.session.get_temporary_schema().name;
}

PrivilegeSet find_privileges(const PrivilegesByPart& privileges, ObjectPart part) {
  const auto entry = privileges.find(part);
  return entry == privileges.end() ? 0 : entry->second;
}

auto list_parts(const PrivilegesByPart& privileges, ObjectId object_id) {
  return boost::make_iterator_range(privileges.lower_bound({object_id, INT16_MIN}),
                                    privileges.upper_bound({object_id, INT16_MAX}));
}

bool can_use_columns(const Authorization& authorization, ObjectId relation_id,
                     const PrivilegesByPart& used_columns, DataAccess& access) {
  const auto can_use_column = [&](ColumnNumber number, PrivilegeSet privileges) {
    return (privileges & ~authorization.get_column_privileges({relation_id, number})) == 0;
  };
  return std::ranges::all_of(list_parts(used_columns, relation_id), [&](const auto& use) {
    if (use.first.second != 0) return can_use_column(use.first.second, use.second);
    const TablePtr table = CatalogReader(access, ReadMode::kLatest).find_table(relation_id);
    return table && std::ranges::all_of(table->columns, [&](const ColumnDefinition& column) {
             return column.is_dropped || can_use_column(column.number, use.second);
           });
  });
}

}  // namespace

PrivilegeSet Authorization::get_privileges(ObjectId relation_id) const {
  if (is_owner) return kGrantableTablePrivileges | kSequencePrivileges | kExecutePrivilege;
  const auto entry = privileges.find(relation_id);
  return entry == privileges.end() ? 0 : entry->second;
}

PrivilegeSet Authorization::get_column_privileges(ObjectPart column) const {
  return get_privileges(column.first) | find_privileges(column_privileges, column);
}

PrivilegeSet Authorization::get_privileges_on_any_column(ObjectId relation_id) const {
  PrivilegeSet result = get_privileges(relation_id);
  for (const auto& entry : list_parts(column_privileges, relation_id)) result |= entry.second;
  return result;
}

PrivilegeSet Authorization::get_grant_options(ObjectPart part) const {
  if (is_owner) return get_privileges(part.first);
  return find_privileges(grant_options, part) | find_privileges(grant_options, {part.first, 0});
}

std::vector<RoleDefinition> list_granted_roles(CatalogReader& catalog, const RoleDefinition& role,
                                               MembershipPath path) {
  std::vector<RoleDefinition> roles = {role};
  std::set<RoleId> listed_ids = {role.id};
  for (std::size_t index = 0; index < roles.size(); ++index) {
    for (const RoleMembership& membership : std::vector(roles[index].memberships)) {
      if ((path == MembershipPath::kInherited && !membership.inherits_privileges) ||
          !listed_ids.insert(membership.role_id).second)
        continue;
      if (membership.role_id == kInitialRoleId) {
        roles.push_back({.id = kInitialRoleId, .name = membership.role_name});
      } else if (auto granted = catalog.find_role(membership.role_name);
                 granted && granted->id == membership.role_id) {
        roles.push_back(std::move(*granted));
      }
    }
  }
  return roles;
}

bool is_member_of(CatalogReader& catalog, const RoleDefinition& member, RoleId role_id,
                  MembershipPath path) {
  return member.is_administrator || std::ranges::count(list_granted_roles(catalog, member, path),
                                                       role_id, &RoleDefinition::id) > 0;
}

std::optional<RoleId> find_admin_option_holder(CatalogReader& catalog, const RoleDefinition& member,
                                               RoleId role_id) {
  for (const RoleDefinition& role :
       list_granted_roles(catalog, member, MembershipPath::kInherited)) {
    for (const RoleMembership& membership : role.memberships) {
      if (membership.role_id == role_id && membership.has_admin_option) return role.id;
    }
  }
  return std::nullopt;
}

bool has_admin_option(CatalogReader& catalog, const RoleDefinition& member, RoleId role_id) {
  return member.is_administrator || find_admin_option_holder(catalog, member, role_id);
}

Authorization read_authorization(CatalogReader& catalog, const RoleDefinition& role) {
  Authorization authorization{
      .is_administrator = role.is_administrator,
      .is_owner = role.is_administrator,
      .bypasses_row_security = role.is_administrator || role.bypasses_row_security};
  std::vector<RoleDefinition> grantees =
      list_granted_roles(catalog, role, MembershipPath::kInherited);
  if (auto everybody = catalog.find_role(kPublicRoleName))
    grantees.push_back(std::move(*everybody));
  for (const RoleDefinition& grantee : grantees) {
    authorization.role_ids.push_back(grantee.id);
    authorization.is_owner = authorization.is_owner || grantee.id == catalog.get_schema_owner_id();
    for (const PrivilegeGrant& grant : grantee.list_grants()) {
      (grant.column_number == 0 ? authorization.privileges[grant.object_id]
                                : authorization.column_privileges[grant.get_part()]) |=
          grant.privileges;
      if (grant.grant_options != 0)
        authorization.grant_options[grant.get_part()] |= grant.grant_options;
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

RoleDefinition Authorizer::get_current_role(CatalogReader& catalog,
                                            const ExecutionContext& context) const {
  std::optional<RoleDefinition> role = find_role(catalog, context.user_name);
  // A role that was created under the name of a dropped one has another id.
  return role && role->id == context.role_id ? std::move(*role) : RoleDefinition();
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
    const RoleDefinition role = get_current_role(catalog, context);
    Authorization authorization =
        role.id != kNoObject ? read_authorization(catalog, role) : Authorization();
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
          privileges) != 0 ||
         is_own_temporary_relation(context, relation_id);
}

bool can_see_all_rows(const ExecutionContext& context, const TableDefinition& table) {
  return has_any_privilege(context, table.id, kSelectPrivilege) &&
         !(table.has_row_security &&
           context.authorizer.get_authorization(context)->is_restricted_by_policies(table));
}

OwnerRoleScope::OwnerRoleScope(ExecutionContext& context, const TableDefinition& table)
    : context_(context),
      role_id_(context.role_id),
      user_name_(context.user_name),
      was_security_definer_(context.is_security_definer) {
  if (!is_temporary_schema(table.schema) && is_owner(context)) {
    CatalogReader catalog(context.access, ReadMode::kLatest);
    RoleDefinition owner = context.authorizer.get_schema_owner(catalog);
    context.role_id = owner.id;
    context.user_name = owner_name_ = std::move(owner.name);
  }
  context.is_security_definer = true;
}

OwnerRoleScope::~OwnerRoleScope() {
  context_.role_id = role_id_;
  context_.user_name = user_name_;
  context_.is_security_definer = was_security_definer_;
}

void check_any_privilege(const ExecutionContext& context, ObjectId relation_id,
                         PrivilegeSet privileges) {
  if (!has_any_privilege(context, relation_id, privileges)) {
    throw_permission_denied(context, relation_id);
  }
}

void check_all_privileges(const ExecutionContext& context, const RequiredPrivileges& requirements) {
  const auto& [privileges, used_columns] = requirements;
  if (context.role_id == kInitialRoleId || privileges.empty()) return;
  const auto authorization = context.authorizer.get_authorization(context);
  for (const auto& [relation_id, required_privileges] : privileges) {
    if ((required_privileges & ~authorization->get_privileges(relation_id)) == 0 ||
        is_own_temporary_relation(context, relation_id))
      continue;
    if ((required_privileges & ~authorization->get_privileges_on_any_column(relation_id)) != 0 ||
        !can_use_columns(*authorization, relation_id, used_columns, context.access)) {
      CatalogReader catalog(context.access, ReadMode::kLatest);
      if (const RoutinePtr routine = catalog.find_stored_routine(relation_id)) {
        throw_sql_error(sqlstate::kInsufficientPrivilege,
                        fmt::format("permission denied for {} {}", get_kind_name(routine->kind),
                                    routine->name));
      }
      // A role does not keep all its privileges on dropped relations; see change_privileges().
      if (!catalog.find_relation(relation_id)) {
        throw_sql_error(sqlstate::kSerializationFailure,
                        "could not check the privileges on a concurrently dropped relation");
      }
      throw_permission_denied(context, relation_id);
    }
  }
}

}  // namespace holdfast::sql
