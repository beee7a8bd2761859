#include "sql/ddl/role_ddl.h"

#include <fmt/format.h>

#include <set>
#include <utility>

#include "common/background_job.h"
#include "protocol/scram.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/mock_salt_key.h"
#include "sql/catalog/own_passwords.h"
#include "sql/ddl/defaults_ddl.h"
#include "sql/ddl/privilege_ddl.h"
#include "sql/ddl/routine_ddl.h"
#include "sql/distribution/distribution_context.h"
#include "sql/distribution/membership.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

std::string choose_salt(const ExecutionContext& context) {
  const std::string salt = scram::generate_salt(context.random);
  return context.distribution != nullptr ? context.distribution->choose_salt(salt) : salt;
}

constexpr std::size_t kMaxPasswordSize = 1024;
constexpr std::size_t kMd5HashSize = 35;

// A distributed database derives the salts of unknown roles from its own secret.
void prepare_mock_salts(CatalogEditor& editor) {
  if (!read_membership(editor.get_access()))
    create_mock_salt_key(editor.get_access(), editor.get_context().random);
}

// It can never be locked out, and all nodes must agree on it before there is a catalog.
void reject_initial_role(const RoleDefinition& role) {
  if (role.id == kMonitorRoleId)
    throw_formatted_error(sqlstate::kReservedName, "role name \"{}\" is reserved", role.name);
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
  if (attributes.inherits_privileges) role.is_noinherit = !*attributes.inherits_privileges;
  role.bypasses_row_security =
      attributes.bypasses_row_security.value_or(role.bypasses_row_security);
  if (attributes.valid_until)
    role.valid_until =
        parse_text_value(TypeId::kTimestampTz, *attributes.valid_until, context.format_settings)
            .get_integer();
  if (attributes.password) role.verifier = make_stored_verifier(*attributes.password, context);
}

// Returns the RoleMembership::grantor_id of the statement's grants of `role`. Throws 42501 if it
// may not grant that role.
RoleId select_grantor(CatalogEditor& editor, const RoleDefinition& role) {
  const ExecutionContext& context = editor.get_context();
  CatalogReader& catalog = editor.open_reader();
  const RoleDefinition current_role = context.authorizer.get_current_role(catalog, context);
  if (current_role.is_administrator) return kNoObject;
  if (const auto holder_id = find_admin_option_holder(catalog, current_role, role.id);
      holder_id && !role.is_administrator)
    return *holder_id;
  throw_formatted_error(sqlstate::kInsufficientPrivilege,
                        "permission denied to grant or revoke role \"{}\"", role.name);
}

// A role has one membership for each grantor.
void grant_membership(CatalogEditor& editor, const RoleDefinition& role, RoleDefinition& member,
                      const RoleMembership& grant) {
  if (std::ranges::count(list_granted_roles(editor.open_reader(), role, MembershipPath::kAny),
                         member.id, &RoleDefinition::id) > 0) {
    throw_formatted_error(sqlstate::kInvalidGrantOperation, R"(role "{}" is a member of role "{}")",
                          role.name, member.name);
  }
  const auto membership = std::ranges::find_if(member.memberships, [&](const auto& entry) {
    return entry.role_id == role.id && entry.grantor_id == grant.grantor_id;
  });
  if (membership == member.memberships.end()) return member.memberships.push_back(grant);
  membership->has_admin_option |= grant.has_admin_option;
}

// An administrator revokes the memberships of every grantor.
void revoke_membership(CatalogEditor& editor, const ast::GrantRole& statement,
                       const RoleDefinition& role, RoleDefinition& member, RoleId grantor_id) {
  const auto is_revoked = [&](const RoleMembership& entry) {
    return entry.role_id == role.id && (grantor_id == kNoObject || entry.grantor_id == grantor_id);
  };
  if (std::ranges::none_of(member.memberships, is_revoked) && member.id != kInitialRoleId) {
    editor.get_context().session.send_notice(
        "WARNING",
        {sqlstate::kWarning,
         fmt::format(R"(role "{}" has not been granted membership in role "{}"{})", member.name,
                     role.name, grantor_id == kNoObject ? "" : " by the current role")});
  }
  if (!statement.has_admin_option) std::erase_if(member.memberships, is_revoked);
  for (RoleMembership& entry : member.memberships) entry.has_admin_option &= !is_revoked(entry);
}

// Ends the memberships in `role` to which no chain of ADMIN OPTION leads from an administrator.
void revoke_dependent_memberships(CatalogEditor& editor, const RoleDefinition& role,
                                  bool is_cascade) {
  std::vector<RoleDefinition> members = editor.open_reader().list_roles();
  std::set<RoleId> grantor_ids = {kNoObject};
  const auto permits_grants = [&](const RoleMembership& entry) {
    return entry.role_id == role.id && entry.has_admin_option &&
           grantor_ids.contains(entry.grantor_id);
  };
  for (std::size_t count = 0; std::exchange(count, grantor_ids.size()) != grantor_ids.size();) {
    editor.get_access().check_interrupts();
    for (const RoleDefinition& member : members) {
      if (std::ranges::any_of(member.memberships, permits_grants)) grantor_ids.insert(member.id);
    }
  }
  const auto is_dependent = [&](const RoleMembership& entry) {
    return entry.role_id == role.id && !grantor_ids.contains(entry.grantor_id);
  };
  for (RoleDefinition& member : members) {
    if (std::erase_if(member.memberships, is_dependent) == 0) continue;
    if (!is_cascade) {
      throw SqlException({.sqlstate = sqlstate::kDependentObjectsStillExist,
                          .message = "dependent privileges exist",
                          .hint = "Use CASCADE to revoke them too."});
    }
    store_role(editor, member);
  }
}

void check_no_policy_names_role(CatalogEditor& editor, const RoleDefinition& role) {
  for (const TablePtr& table : editor.open_reader().list_tables()) {
    for (const PolicyDefinition& policy : table->policies) {
      if (std::ranges::count(policy.role_ids, role.id) == 0) continue;
      throw_formatted_error(
          sqlstate::kDependentObjectsStillExist,
          R"(role "{}" cannot be dropped because policy "{}" on table "{}" applies to it)",
          role.name, policy.name, table->name);
    }
  }
}

// Ends the memberships in `role`. Throws 2BP01 if it has granted a privilege or a membership.
void remove_role_references(CatalogEditor& editor, const RoleDefinition& role) {
  for (RoleDefinition& other : editor.open_reader().list_roles()) {
    const auto is_granted_by_role = [&](const PrivilegeGrant& grant) {
      return grant.grantor_id == role.id &&
             is_existing_object(editor.open_reader(), grant.object_id);
    };
    if (std::ranges::any_of(other.grants, is_granted_by_role) ||
        (other.id != role.id &&
         std::ranges::count(other.memberships, role.id, &RoleMembership::grantor_id) > 0)) {
      throw_formatted_error(
          sqlstate::kDependentObjectsStillExist,
          R"(role "{}" cannot be dropped because it has granted privileges to "{}")", role.name,
          other.name);
    }
    if (std::erase_if(other.memberships,
                      [&](const RoleMembership& entry) { return entry.role_id == role.id; }) > 0)
      store_role(editor, other);
  }
}

void change_own_password(CatalogEditor& editor, const ast::AlterRole& statement) {
  const ExecutionContext& context = editor.get_context();
  // During a wait, the name may have passed to another role.
  if (!is_own_password_change(statement, context)) throw_concurrent_change("a role");
  RoleDefinition role = get_role(editor, statement.name);
  reject_initial_role(role);
  apply_attributes(role, statement.attributes, context);
  if (statement.attributes.password)
    write_own_password(role.name, role.verifier, editor.get_access());
}

}  // namespace

std::string_view resolve_role_name(const ExecutionContext& context, const ast::RoleName& name) {
  if (!name) return context.user_name;
  return *name == ast::kSessionUserName ? context.session_user_name : *name;
}

void store_role(CatalogEditor& editor, const RoleDefinition& role) {
  editor.get_access().get_writer().put_entry(kCatalogTree, make_role_key(role.name),
                                             encode_catalog_entry(role));
}

void lock_roles(CatalogEditor& editor) {
  editor.get_access().get_locks().lock_key(kCatalogTree, make_schema_owner_key(),
                                           LockMode::kForUpdate);
}

RoleDefinition get_role(CatalogEditor& editor, const ast::RoleName& name) {
  return editor.get_context().authorizer.get_role(editor.open_reader(),
                                                  resolve_role_name(editor.get_context(), name));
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

bool is_own_password_change(const ast::AlterRole& statement, const ExecutionContext& context) {
  CatalogReader catalog(context.access, ReadMode::kLatest);
  return statement.attributes == ast::RoleAttributes{.password = statement.attributes.password} &&
         resolve_role_name(context, statement.name) ==
             context.authorizer.get_current_role(catalog, context).name;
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
  prepare_mock_salts(editor);
  // The initial role may have had this name.
  drop_default_privileges(editor, role);
  store_role(editor, role);
  for (const ast::GrantRole& grant : statement.grants) change_memberships(editor, grant);
}

void alter_role(CatalogEditor& editor, const ast::AlterRole& statement) {
  const ExecutionContext& context = editor.get_context();
  const bool is_own_change = is_own_password_change(statement, context);
  if (statement.attributes.password)
    lock_own_password(resolve_role_name(context, statement.name), editor.get_access());
  if (is_own_change) return change_own_password(editor, statement);
  lock_roles(editor);
  prepare_mock_salts(editor);
  if (!is_administrator(context)) throw_concurrent_change("a role");
  RoleDefinition role = get_role(editor, statement.name);
  reject_initial_role(role);
  apply_attributes(role, statement.attributes, context);
  if (statement.attributes.password) erase_own_password(role.name, editor.get_access());
  store_role(editor, role);
}

void drop_roles(CatalogEditor& editor, const ast::DropRole& statement) {
  const ExecutionContext& context = editor.get_context();
  for (const ast::RoleName& name : statement.names)
    lock_own_password(resolve_role_name(context, name), editor.get_access());
  lock_roles(editor);
  for (const ast::RoleName& name : statement.names) {
    if (statement.if_exists && name && !context.authorizer.find_role(editor.open_reader(), *name)) {
      editor.send_notice(fmt::format("role \"{}\" does not exist, skipping", *name));
      continue;
    }
    const RoleDefinition role = get_role(editor, name);
    if (role.id == context.role_id || role.name == context.session_user_name) {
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
    check_no_policy_names_role(editor, role);
    remove_role_references(editor, role);
    drop_role_defaults(editor, role);
    erase_own_password(role.name, editor.get_access());
    editor.get_access().get_writer().erase_entry(kCatalogTree, make_role_key(role.name));
  }
}

void change_memberships(CatalogEditor& editor, const ast::GrantRole& statement) {
  for (const ast::RoleName& name : statement.roles) {
    if (resolve_role_name(editor.get_context(), name).starts_with("pg_") &&
        name != kMonitorRoleName)
      throw_unsupported("the predefined role " + *name);
    select_grantor(editor, get_role(editor, name));  // A refused statement takes no lock.
    lock_roles(editor);
    const RoleDefinition role = get_role(editor, name);
    const RoleId grantor_id = select_grantor(editor, role);
    for (const ast::RoleName& member_name : statement.members) {
      RoleDefinition member = get_role(editor, member_name);
      if (statement.is_revoke) {
        revoke_membership(editor, statement, role, member, grantor_id);
      } else {
        grant_membership(
            editor, role, member,
            {role.id, role.name, !member.is_noinherit, statement.has_admin_option, grantor_id});
      }
      // An administrator can use every role.
      if (member.id != kInitialRoleId) store_role(editor, member);
    }
    if (statement.is_revoke) revoke_dependent_memberships(editor, role, statement.is_cascade);
  }
}

void set_schema_owner(CatalogEditor& editor, const ast::SetSchemaOwner& statement) {
  // A dump names the role that owned its source.
  if (statement.schema != kPublicSchema ||
      (statement.owner == "postgres" &&
       !editor.get_context().authorizer.find_role(editor.open_reader(), "postgres"))) {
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
    if (resolve_role_name(editor.get_context(), name) == owner.name) continue;
    context.session.send_notice(
        "WARNING", {.sqlstate = sqlstate::kWarning,
                    .message = fmt::format("OWNER TO has no effect: every object belongs to "
                                           "\"{}\", the owner of schema public",
                                           owner.name)});
  }
}

}  // namespace holdfast::sql
