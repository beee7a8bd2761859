// Converts the statements about roles and privileges.

#include <absl/strings/ascii.h>

#include <set>

#include "sql/parser/converter/converter.h"

namespace holdfast::sql::converter {
namespace {

using Target = ast::Grant::Target;

// Tools spell out the defaults of attributes that no role can have.
void reject_unless_default(const DefElem& option) {
  const std::string name = option.defname;
  if (name == "connectionlimit") {
    reject_feature_if(get_option_text(option) != "-1", "CONNECTION LIMIT");
  } else if (name == "createdb" || name == "createrole") {
    reject_feature_if(get_option_flag(option), "the role attribute " + absl::AsciiStrToUpper(name));
  } else {
    throw_unsupported(name == "sysid" ? "SYSID" : "ALTER GROUP, or ALTER ROLE with USER");
  }
}

bool is_membership_option(std::string_view name) {
  return name == "addroleto" || name == "rolemembers" || name == "adminmembers";
}

void reject_repeated_options(const List* options) {
  std::set<std::string_view> names;
  for (const DefElem* option : get_elements<DefElem>(options)) {
    if (!names.insert(option->defname).second) {
      throw_sql_error(sqlstate::kSyntaxError, "conflicting or redundant options");
    }
  }
}

ast::RoleAttributes convert_role_attributes(const List* options, NodeTag statement_tag) {
  ast::RoleAttributes attributes;
  reject_repeated_options(options);
  for (const DefElem* option : get_elements<DefElem>(options)) {
    const std::string name = option->defname;
    if (name == "password") {
      attributes.password = option->arg == nullptr ? "" : get_option_text(*option);
    } else if (name == "canlogin") {
      attributes.can_log_in = get_option_flag(*option);
    } else if (name == "isreplication") {
      attributes.can_replicate = get_option_flag(*option);
    } else if (name == "superuser") {
      attributes.is_administrator = get_option_flag(*option);
    } else if (name == "inherit") {
      attributes.inherits_privileges = get_option_flag(*option);
    } else if (name == "bypassrls") {
      attributes.bypasses_row_security = get_option_flag(*option);
    } else if (name == "validUntil") {
      attributes.valid_until = get_option_text(*option);
    } else if (statement_tag != T_CreateRoleStmt || !is_membership_option(name)) {
      reject_unless_default(*option);
    }
  }
  return attributes;
}

void convert_privileges(const List* list, ast::Grant& grant) {
  if (list != nullptr) grant.privileges = 0;
  for (const AccessPriv* entry : get_elements<AccessPriv>(list)) {
    const std::string name = copy_string(entry->priv_name);
    const std::optional<PrivilegeSet> privilege =
        name.empty() ? kColumnPrivileges : find_privilege(name);
    reject_feature_if(!privilege, "the privilege " + absl::AsciiStrToUpper(name));
    if (entry->cols == nullptr) {
      *grant.privileges |= *privilege;
    } else if ((*privilege & ~kColumnPrivileges) != 0 || grant.target != Target::kTables) {
      throw_sql_error(sqlstate::kInvalidGrantOperation,
                      "invalid privilege type " + absl::AsciiStrToUpper(name) + " for column");
    }
    for (const std::string& column_name : get_strings(entry->cols))
      grant.column_privileges[column_name] |= *privilege;
  }
}

// Returns the privileges of ast::Grant for a schema or a database.
std::optional<PrivilegeSet> convert_container_privileges(const GrantStmt& statement) {
  const bool is_schema = statement.objtype == OBJECT_SCHEMA;
  std::set<std::string> names;
  for (const AccessPriv* entry : get_elements<AccessPriv>(statement.privileges))
    names.insert(entry->cols == nullptr ? entry->priv_name : "");
  const bool is_all = names.empty();
  const bool has_usage = names.erase(is_schema ? "usage" : "connect") > 0 || is_all;
  const bool has_create = names.erase("create") > 0 || is_all;
  if (!is_schema && statement.is_grant)
    std::erase_if(names,
                  [](const std::string& name) { return name == "temp" || name == "temporary"; });
  if (names.empty() && (statement.is_grant ? has_usage || !has_create : is_schema || !has_usage)) {
    if (!has_usage) return 0;
    return has_create ? std::nullopt : std::optional(kUsagePrivilege);
  }
  throw SqlException(
      {.sqlstate = sqlstate::kFeatureNotSupported,
       .message = "changing this privilege on a schema or a database is not supported",
       .hint = "Every role has CONNECT and TEMPORARY. To let a role create and alter tables, make "
               "it the owner of schema public, or a member of the owner."});
}

ast::SetSessionDefault convert_session_default(const VariableSetStmt& statement,
                                               const char* database_name) {
  reject_feature_if(statement.kind == VAR_SET_MULTI, "SET TRANSACTION as a default");
  SetCommand command = convert_assignment(statement);
  ast::SetSessionDefault result{.name = std::move(command.name),
                                .value = std::move(command.value),
                                .is_from_current = statement.kind == VAR_SET_CURRENT};
  if (database_name != nullptr) result.database_name = database_name;
  return result;
}

}  // namespace

ast::RoleName Converter::convert_role_name(const RoleSpec& role) {
  if (role.roletype == ROLESPEC_CSTRING) return role.rolename;
  if (role.roletype == ROLESPEC_PUBLIC) return "public";
  if (role.roletype == ROLESPEC_SESSION_USER) return std::string(ast::kSessionUserName);
  return std::nullopt;
}

std::vector<ast::RoleName> Converter::convert_role_names(const List* list) {
  std::vector<ast::RoleName> names;
  for (const RoleSpec* role : get_elements<RoleSpec>(list)) {
    names.push_back(convert_role_name(*role));
  }
  return names;
}

std::optional<ast::DdlStatement> Converter::convert_role_statement(const Node& node) const {
  switch (node.type) {
    case T_CreateRoleStmt: {
      const auto& statement = cast_node<CreateRoleStmt>(&node);
      ast::CreateRole create{statement.role, convert_role_attributes(statement.options, node.type)};
      std::optional<bool>& can_log_in = create.attributes.can_log_in;
      can_log_in = can_log_in.value_or(statement.stmt_type == ROLESTMT_USER);
      for (const DefElem* option : get_elements<DefElem>(statement.options)) {
        const std::string_view name = option->defname;
        if (!is_membership_option(name)) continue;
        ast::GrantRole grant{.has_admin_option = name == "adminmembers",
                             .roles = {create.name},
                             .members = convert_role_names(&cast_node<List>(option->arg))};
        if (name == "addroleto") std::swap(grant.roles, grant.members);
        create.grants.push_back(std::move(grant));
      }
      return create;
    }
    case T_AlterRoleStmt: {
      const auto& statement = cast_node<AlterRoleStmt>(&node);
      return ast::AlterRole{convert_role_name(*statement.role),
                            convert_role_attributes(statement.options, node.type)};
    }
    case T_DropRoleStmt: {
      const auto& statement = cast_node<DropRoleStmt>(&node);
      return ast::DropRole{convert_role_names(statement.roles), statement.missing_ok};
    }
    case T_AlterOwnerStmt: {
      const auto& statement = cast_node<AlterOwnerStmt>(&node);
      if (statement.objectType != OBJECT_SCHEMA) return std::nullopt;
      return ast::SetSchemaOwner{cast_node<String>(statement.object).sval,
                                 convert_role_name(*statement.newowner)};
    }
    case T_GrantStmt:
      return convert_grant(cast_node<GrantStmt>(&node));
    case T_GrantRoleStmt: {
      const auto& statement = cast_node<GrantRoleStmt>(&node);
      reject_feature_if(statement.grantor != nullptr, "GRANTED BY");
      ast::GrantRole grant{.is_revoke = !statement.is_grant,
                           .has_admin_option = statement.admin_opt,
                           .members = convert_role_names(statement.grantee_roles),
                           .is_cascade = statement.behavior == DROP_CASCADE};
      for (const AccessPriv* role : get_elements<AccessPriv>(statement.granted_roles)) {
        if (role->cols != nullptr)
          throw_sql_error(sqlstate::kInvalidGrantOperation,
                          "column names cannot be included in GRANT/REVOKE ROLE");
        grant.roles.emplace_back(role->priv_name);
      }
      return grant;
    }
    case T_AlterRoleSetStmt: {
      const auto& statement = cast_node<AlterRoleSetStmt>(&node);
      auto result = convert_session_default(*statement.setstmt, statement.database);
      if (statement.role != nullptr) result.role.emplace(convert_role_name(*statement.role));
      return result;
    }
    case T_AlterDatabaseSetStmt: {
      const auto& statement = cast_node<AlterDatabaseSetStmt>(&node);
      auto result = convert_session_default(*statement.setstmt, statement.dbname);
      result.is_alter_database = true;
      return result;
    }
    case T_AlterDefaultPrivilegesStmt:
      return convert_default_privileges(cast_node<AlterDefaultPrivilegesStmt>(&node));
    default:
      return std::nullopt;
  }
}

ast::AlterDefaultPrivileges Converter::convert_default_privileges(
    const AlterDefaultPrivilegesStmt& statement) const {
  ast::AlterDefaultPrivileges result{.creators = {ast::RoleName()},
                                     .action = convert_grant(*statement.action)};
  if (!result.action.column_privileges.empty())
    throw_sql_error(sqlstate::kInvalidGrantOperation,
                    "default privileges cannot be set for columns");
  reject_feature_if(result.action.has_grant_option, "GRANT OPTION in default privileges");
  reject_repeated_options(statement.options);
  for (const DefElem* option : get_elements<DefElem>(statement.options)) {
    const List* names = &cast_node<List>(option->arg);
    if (std::string_view(option->defname) == "schemas") {
      result.action.container_names = get_strings(names);
    } else {
      result.creators = convert_role_names(names);
    }
  }
  return result;
}

ast::Grant Converter::convert_grant(const GrantStmt& statement) const {
  reject_feature_if(statement.grantor != nullptr, "GRANTED BY");
  ast::Grant grant{.is_revoke = !statement.is_grant,
                   .grantees = convert_role_names(statement.grantees),
                   .has_grant_option = statement.grant_option,
                   .is_cascade = statement.behavior == DROP_CASCADE};
  if (convert_routine_grant(statement, grant)) return grant;
  if (statement.objtype == OBJECT_SCHEMA || statement.objtype == OBJECT_DATABASE) {
    grant.target = statement.objtype == OBJECT_SCHEMA ? Target::kSchema : Target::kDatabase;
    grant.privileges = convert_container_privileges(statement);
    grant.container_names = get_strings(statement.objects);
    return grant;
  }
  reject_feature_if(statement.objtype != OBJECT_TABLE && statement.objtype != OBJECT_SEQUENCE,
                    "a privilege on an object other than a table, a view or a sequence");
  grant.target = statement.objtype == OBJECT_TABLE ? Target::kTables : Target::kSequences;
  convert_privileges(statement.privileges, grant);
  if (statement.targtype == ACL_TARGET_ALL_IN_SCHEMA) {
    grant.container_names = get_strings(statement.objects);
  } else {
    grant.relations = convert_relation_names(statement.objects);
  }
  return grant;
}

}  // namespace holdfast::sql::converter
