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
  if (name == "inherit") return;  // There is no membership to inherit through.
  if (name == "connectionlimit") {
    reject_feature_if(get_option_text(option) != "-1", "CONNECTION LIMIT");
  } else if (name == "validUntil") {
    reject_feature_if(get_option_text(option) != "infinity", "VALID UNTIL");
  } else if (name == "createdb" || name == "createrole" || name == "bypassrls") {
    reject_feature_if(get_option_flag(option), "the role attribute " + absl::AsciiStrToUpper(name));
  } else {
    throw_unsupported(name == "sysid" ? "SYSID" : "role membership");
  }
}

void reject_repeated_options(const List* options) {
  std::set<std::string_view> names;
  for (const DefElem* option : get_elements<DefElem>(options)) {
    if (!names.insert(option->defname).second) {
      throw_sql_error(sqlstate::kSyntaxError, "conflicting or redundant options");
    }
  }
}

ast::RoleAttributes convert_role_attributes(const List* options) {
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
    } else {
      reject_unless_default(*option);
    }
  }
  return attributes;
}

std::optional<PrivilegeSet> convert_privileges(const List* list) {
  if (list == nullptr) return std::nullopt;
  PrivilegeSet privileges = 0;
  for (const AccessPriv* entry : get_elements<AccessPriv>(list)) {
    reject_feature_if(entry->cols != nullptr, "a privilege on columns");
    const std::optional<PrivilegeSet> privilege = find_privilege(entry->priv_name);
    reject_feature_if(!privilege, "the privilege " + absl::AsciiStrToUpper(entry->priv_name));
    privileges |= *privilege;
  }
  return privileges;
}

// Returns the privileges of ast::Grant for a schema or a database.
std::optional<PrivilegeSet> convert_container_privileges(const GrantStmt& statement) {
  const bool is_schema = statement.objtype == OBJECT_SCHEMA;
  const bool is_revocable =
      is_schema && std::ranges::count(get_strings(statement.objects), "public") == 0;
  std::set<std::string> names;
  for (const AccessPriv* entry : get_elements<AccessPriv>(statement.privileges))
    names.insert(entry->cols == nullptr ? entry->priv_name : "");
  const bool is_all = names.empty();
  const bool has_usage = names.erase(is_schema ? "usage" : "connect") > 0 || is_all;
  const bool has_create = names.erase("create") > 0 || is_all;
  if (names.empty() && (statement.is_grant ? has_usage : is_revocable || !has_usage)) {
    if (!has_usage) return 0;
    return has_create ? std::nullopt : std::optional(kUsagePrivilege);
  }
  throw SqlException(
      {.sqlstate = sqlstate::kFeatureNotSupported,
       .message = "changing this privilege on a schema or a database is not supported",
       .hint = "Every role has CONNECT, and USAGE on public. To let a role create and alter "
               "tables, run ALTER "
               "SCHEMA public OWNER TO that role."});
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
      ast::CreateRole create{statement.role, convert_role_attributes(statement.options)};
      std::optional<bool>& can_log_in = create.attributes.can_log_in;
      can_log_in = can_log_in.value_or(statement.stmt_type == ROLESTMT_USER);
      return create;
    }
    case T_AlterRoleStmt: {
      const auto& statement = cast_node<AlterRoleStmt>(&node);
      return ast::AlterRole{convert_role_name(*statement.role),
                            convert_role_attributes(statement.options)};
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
    case T_GrantRoleStmt:
      throw_unsupported("role membership");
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
  reject_feature_if(statement.grant_option, "GRANT OPTION");
  reject_feature_if(statement.grantor != nullptr, "GRANTED BY");
  ast::Grant grant{.is_revoke = !statement.is_grant,
                   .grantees = convert_role_names(statement.grantees)};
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
  grant.privileges = convert_privileges(statement.privileges);
  if (statement.targtype == ACL_TARGET_ALL_IN_SCHEMA) {
    grant.container_names = get_strings(statement.objects);
  } else {
    grant.relations = convert_relation_names(statement.objects);
  }
  return grant;
}

}  // namespace holdfast::sql::converter
