#include "sql/ddl/role_ddl.h"

#include <fmt/format.h>

#include "common/background_job.h"
#include "protocol/scram.h"
#include "sql/catalog/authorizer.h"
#include "sql/ddl/defaults_ddl.h"
#include "sql/ddl/privilege_ddl.h"
#include "sql/ddl/routine_ddl.h"
#include "sql/distribution/distribution_context.h"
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

std::string_view resolve_name(const CatalogEditor& editor, const ast::RoleName& name) {
  return name ? *name : editor.get_context().user_name;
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

void check_admin_option(CatalogEditor& editor, const RoleDefinition& role) {
  const ExecutionContext& context = editor.get_context();
  CatalogReader& catalog = editor.open_reader();
  const RoleDefinition grantor = context.authorizer.get_current_role(catalog, context);
  if (role.is_administrator ? grantor.is_administrator
                            : has_admin_option(catalog, grantor, role.id))
    return;
  throw_formatted_error(sqlstate::kInsufficientPrivilege,
                        "permission denied to grant or revoke role \"{}\"", role.name);
}

void change_membership(CatalogEditor& editor, const ast::GrantRole& statement,
                       const RoleDefinition& role, RoleDefinition member) {
  if (!statement.is_revoke &&
      std::ranges::count(list_granted_roles(editor.open_reader(), role, MembershipPath::kAny),
                         member.id, &RoleDefinition::id) > 0) {
    throw_formatted_error(sqlstate::kInvalidGrantOperation, R"(role "{}" is a member of role "{}")",
                          role.name, member.name);
  }
  if (member.id == kInitialRoleId) return;  // An administrator can use every role.
  auto membership = std::ranges::find(member.memberships, role.id, &RoleMembership::role_id);
  if (!statement.is_revoke) {
    if (membership == member.memberships.end())
      membership =
          member.memberships.insert(membership, {role.id, role.name, !member.is_noinherit});
    membership->has_admin_option |= statement.has_admin_option;
  } else if (membership == member.memberships.end()) {
    editor.get_context().session.send_notice(
        "WARNING", {sqlstate::kWarning,
                    fmt::format(R"(role "{}" has not been granted membership in role "{}")",
                                member.name, role.name)});
  } else if (statement.has_admin_option) {
    membership->has_admin_option = false;
  } else {
    member.memberships.erase(membership);
  }
  store_role(editor, member);
}

// Ends the memberships in `role`. Throws 2BP01 if it has granted a privilege on a relation.
void remove_role_references(CatalogEditor& editor, const RoleDefinition& role) {
  for (RoleDefinition& other : editor.open_reader().list_roles()) {
    for (const PrivilegeGrant& grant : other.grants) {
      if (grant.grantor_id != role.id || !is_existing_object(editor.open_reader(), grant.object_id))
        continue;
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

}  // namespace

void store_role(CatalogEditor& editor, const RoleDefinition& role) {
  editor.get_access().get_writer().put_entry(kCatalogTree, make_role_key(role.name),
                                             encode_catalog_entry(role));
}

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

bool is_own_password_change(const ast::AlterRole& statement, const ExecutionContext& context) {
  CatalogReader catalog(context.access, ReadMode::kLatest);
  return statement.attributes == ast::RoleAttributes{.password = statement.attributes.password} &&
         statement.name.value_or(std::string(context.user_name)) ==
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
  // The initial role may have had this name.
  drop_default_privileges(editor, role);
  store_role(editor, role);
  for (const ast::GrantRole& grant : statement.grants) change_memberships(editor, grant);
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
    remove_role_references(editor, role);
    drop_role_defaults(editor, role);
    editor.get_access().get_writer().erase_entry(kCatalogTree, make_role_key(role.name));
  }
}

void change_memberships(CatalogEditor& editor, const ast::GrantRole& statement) {
  for (const ast::RoleName& name : statement.roles) {
    if (resolve_name(editor, name).starts_with("pg_") && name != kMonitorRoleName)
      throw_unsupported("the predefined role " + *name);
    check_admin_option(editor, get_role(editor, name));  // A refused statement takes no lock.
    lock_roles(editor);
    check_admin_option(editor, get_role(editor, name));
    for (const ast::RoleName& member_name : statement.members) {
      const RoleDefinition role = get_role(editor, name);
      change_membership(editor, statement, role, get_role(editor, member_name));
    }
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
    if (resolve_name(editor, name) == owner.name) continue;
    context.session.send_notice(
        "WARNING", {.sqlstate = sqlstate::kWarning,
                    .message = fmt::format("OWNER TO has no effect: every object belongs to "
                                           "\"{}\", the owner of schema public",
                                           owner.name)});
  }
}

}  // namespace holdfast::sql
