// The parts of StatementScope for SET ROLE and SET SESSION AUTHORIZATION.
//
// The settings hold only names. Each statement resolves them again, so a value is safe whatever its
// source, and the end of a membership applies to the next statement.

#include <fmt/format.h>

#include "request/statement_scope.h"
#include "session/setting_definitions.h"
#include "sql/catalog/authorizer.h"

namespace holdfast {

void StatementScope::copy_roles(sql::ExecutionContext& context) const {
  if (role_names_.empty()) return;
  context.role_id = context_.role_id;
  context.user_name = context_.user_name;
  context.session_user_name = context_.session_user_name;
}

std::optional<SqlError> StatementScope::apply_role_settings() {
  sql::CatalogReader catalog(access_, ReadMode::kLatest);
  context_.role_id = session_.identity->role_id;
  context_.user_name = context_.session_user_name =
      *role_names_.insert(session_.identity->user_name).first;
  sql::RoleDefinition role = context_.authorizer.get_current_role(catalog, context_);
  for (const std::string_view setting : {sql::kSessionUserSetting, sql::kRoleSetting}) {
    const bool is_session_user = setting == sql::kSessionUserSetting;
    const std::string name = *get_present_settings().find_value(setting);
    if (name == (is_session_user ? "" : "none")) continue;
    context_.role_id = sql::kNoObject;  // After an error, the statement has no privilege.
    std::optional<sql::RoleDefinition> selected = context_.authorizer.find_role(catalog, name);
    if (!selected)
      return SqlError{sqlstate::kInvalidParameterValue,
                      fmt::format("role \"{}\" does not exist", name)};
    if (is_session_user
            ? !role.is_administrator && role.id != selected->id
            : !sql::is_member_of(catalog, role, selected->id, sql::MembershipPath::kAny)) {
      return SqlError{sqlstate::kInsufficientPrivilege,
                      fmt::format("permission denied to set {} \"{}\"", setting, name)};
    }
    role = std::move(*selected);
    context_.role_id = role.id;
    context_.user_name = *role_names_.insert(name).first;
    if (is_session_user) context_.session_user_name = context_.user_name;
  }
  return std::nullopt;
}

void StatementScope::set_role_setting(std::string_view name,
                                      const std::optional<std::string>& value, bool is_local) {
  Settings& settings = edit_settings();
  settings.set_value(name, value, is_local);
  if (sql::ascii::equals_ignoring_case(name, sql::kSessionUserSetting))
    settings.set_value(sql::kRoleSetting, "none", is_local);
  if (std::optional<SqlError> error = apply_role_settings()) throw SqlException(std::move(*error));
  settings.store_value("is_superuser",
                       std::string(format_boolean_setting(sql::is_administrator(context_))),
                       is_local);
}

}  // namespace holdfast
