#pragma once

// Decides what a role may do. docs/security.md states the rules. Every check reads the latest
// catalog, so a committed change applies to the next statement of any open transaction.

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <string>

#include "sql/catalog/catalog_reader.h"
#include "txn/system_trees.h"

namespace holdfast::sql {

// What one role may do. A dropped role may do nothing.
struct Authorization {
  bool is_administrator = false;
  bool is_owner = false;  // Of every relation. Also true for an administrator.
  bool bypasses_row_security = false;
  std::vector<RoleId> role_ids;  // The role, and those whose privileges it inherits.
  // These three include what the role inherits, and what PUBLIC has.
  PrivilegesByRelation privileges;
  PrivilegesByPart column_privileges;
  PrivilegesByPart grant_options;

  [[nodiscard]] PrivilegeSet get_privileges(ObjectId relation_id) const;
  // These two include the privileges on the whole relation.
  [[nodiscard]] PrivilegeSet get_column_privileges(ObjectPart column) const;
  [[nodiscard]] PrivilegeSet get_privileges_on_any_column(ObjectId relation_id) const;
  [[nodiscard]] PrivilegeSet get_grant_options(ObjectPart part) const;
  [[nodiscard]] bool is_restricted_by_policies(const TableDefinition& table) const {
    return table.has_row_security && !bypasses_row_security &&
           (!is_owner || table.forces_row_security);
  }
};

inline bool is_usable_by_public(const SchemaDefinition& schema) {
  return schema.id < kFirstUserTree && !schema.is_usage_revoked;
}

enum class MembershipPath : std::uint8_t { kAny, kInherited };

// Returns `role`, and then the roles of which it is a direct or indirect member.
std::vector<RoleDefinition> list_granted_roles(CatalogReader& catalog, const RoleDefinition& role,
                                               MembershipPath path);
// These two are also true for an administrator.
bool is_member_of(CatalogReader& catalog, const RoleDefinition& member, RoleId role_id,
                  MembershipPath path);
bool has_admin_option(CatalogReader& catalog, const RoleDefinition& member, RoleId role_id);
// Returns the role that has ADMIN OPTION for `role_id`: `member`, or one from which it inherits.
std::optional<RoleId> find_admin_option_holder(CatalogReader& catalog, const RoleDefinition& member,
                                               RoleId role_id);

Authorization read_authorization(CatalogReader& catalog, const RoleDefinition& role);

// Caches the authorizations of the roles that run statements, while the catalog is unchanged.
class Authorizer {
 public:
  explicit Authorizer(std::string initial_role_name);

  // Has no verifier, because the SQL layer needs none.
  [[nodiscard]] const RoleDefinition& get_initial_role() const { return initial_role_; }
  // These two include the initial role.
  std::optional<RoleDefinition> find_role(CatalogReader& catalog, std::string_view name) const;
  std::vector<RoleDefinition> list_roles(CatalogReader& catalog) const;
  // Throws 42704 if there is no such role.
  RoleDefinition get_role(CatalogReader& catalog, std::string_view name) const;
  RoleDefinition get_schema_owner(CatalogReader& catalog) const;
  // Returns the statement's role, or one without an id or a privilege if that has been dropped.
  RoleDefinition get_current_role(CatalogReader& catalog, const ExecutionContext& context) const;
  // Returns the id of the stored role that the initial role hides, if there is one.
  std::optional<RoleId> find_hidden_role_id(CatalogReader& catalog) const;

  // Returns the authorization of the statement's role. May suspend.
  std::shared_ptr<const Authorization> get_authorization(const ExecutionContext& context);

 private:
  struct CachedAuthorization {
    Authorization authorization;
    CatalogReadSet read_set;
  };

  RoleDefinition initial_role_;
  // One for the worker, and one for its calls on the write thread.
  std::array<absl::flat_hash_map<RoleId, std::shared_ptr<const CachedAuthorization>>, 2> caches_;
};

// These concern the statement's role, and may suspend. The checks throw 42501.

bool is_administrator(const ExecutionContext& context);
bool is_owner(const ExecutionContext& context);
// Returns whether the role has at least one of `privileges`.
bool has_any_privilege(const ExecutionContext& context, ObjectId relation_id,
                       PrivilegeSet privileges);
void check_any_privilege(const ExecutionContext& context, ObjectId relation_id,
                         PrivilegeSet privileges);
void check_all_privileges(const ExecutionContext& context, const RequiredPrivileges& requirements);
// Decides whether an error, a statistic or a lock may show values of the rows of `table`.
bool can_see_all_rows(const ExecutionContext& context, const TableDefinition& table);

// Runs the expressions that the owner has stored in `table` with the owner's role instead of an
// administrator's, and prevents SET ROLE. A role that is no owner gains nothing.
class OwnerRoleScope {
 public:
  OwnerRoleScope(ExecutionContext& context, const TableDefinition& table);
  OwnerRoleScope(const OwnerRoleScope&) = delete;
  OwnerRoleScope& operator=(const OwnerRoleScope&) = delete;
  ~OwnerRoleScope();

 private:
  ExecutionContext& context_;
  RoleId role_id_;
  std::string_view user_name_;
  bool was_security_definer_;
  std::string owner_name_;
};

}  // namespace holdfast::sql
