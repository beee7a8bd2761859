#include "sql/system_catalog/role_functions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "sql/catalog/authorizer.h"
#include "sql/system_catalog/acl_text.h"

namespace holdfast::sql {
namespace {

Value get_role_name(Arguments arguments, const CallContext& context) {
  const std::int64_t oid = arguments[0].get_integer();
  CatalogReader catalog(*context.execution);
  for (const RoleDefinition& role : context.execution->authorizer.list_roles(catalog)) {
    if (std::cmp_equal(to_integer(role.id), oid)) return Value::from_string(role.name);
  }
  return Value::from_string(fmt::format("unknown (OID={})", oid));
}

Value get_default_acl(Arguments arguments, const CallContext& context) {
  return make_default_acl(arguments[0].get_string(),
                          get_role_name(arguments.subspan(1), context).get_string());
}

Value evaluate_is_administrator(Arguments /*arguments*/, const CallContext& context) {
  return Value::from_bool(is_administrator(*context.execution));
}

struct TestedPrivileges {
  PrivilegeSet privileges = 0;
  PrivilegeSet grant_options = 0;
};

// Accepts a list such as "SELECT, insert WITH GRANT OPTION".
TestedPrivileges parse_privileges(const std::string& text, PrivilegeSet valid_privileges) {
  TestedPrivileges tested;
  for (const absl::string_view item : absl::StrSplit(text, ',')) {
    const std::string name(absl::StripAsciiWhitespace(item));
    const std::string lowercase_name = absl::AsciiStrToLower(name);
    absl::string_view keyword = lowercase_name;
    const bool is_grant_option = absl::ConsumeSuffix(&keyword, " with grant option");
    const PrivilegeSet privilege = find_privilege(std::string(keyword)).value_or(0);
    if ((privilege & valid_privileges) == 0) {
      throw_sql_error(sqlstate::kInvalidParameterValue,
                      fmt::format("unrecognized privilege type: \"{}\"", name));
    }
    (is_grant_option ? tested.grant_options : tested.privileges) |= privilege;
  }
  return tested;
}

// The role is the first of `argument_count` arguments, as a name or an OID, or else that of the
// statement.
Authorization get_tested_authorization(Arguments arguments, const CallContext& context,
                                       std::size_t argument_count = 3) {
  const ExecutionContext& execution = *context.execution;
  if (arguments.size() < argument_count) return *execution.authorizer.get_authorization(execution);
  CatalogReader catalog(execution.access, ReadMode::kLatest);
  const Value name =
      context.argument_types[0] == TypeId::kOid ? get_role_name(arguments, context) : arguments[0];
  // No role has the id of this one, so it gets the privileges of PUBLIC alone.
  return read_authorization(catalog,
                            name.get_string() == kPublicRoleName
                                ? RoleDefinition{}
                                : execution.authorizer.get_role(catalog, name.get_string()));
}

bool has_tested_privilege(const Authorization& authorization, ObjectPart part,
                          TestedPrivileges tested) {
  // Administrators own the system catalogs.
  if (part.first < kFirstUserTree)
    return ((tested.privileges | (authorization.is_administrator ? tested.grant_options : 0)) &
            kSelectPrivilege) != 0;
  return (tested.privileges & authorization.get_column_privileges(part)) != 0 ||
         (tested.grant_options & authorization.get_grant_options(part)) != 0;
}

// The arguments are an optional role, the relation and the privileges, of which one suffices.
template <PrivilegeSet kValidPrivileges>
Value evaluate_has_privilege(Arguments arguments, const CallContext& context) {
  const auto relation_id = static_cast<ObjectId>(arguments[arguments.size() - 2].get_integer());
  const TestedPrivileges tested =
      parse_privileges(std::string(arguments.back().get_string()), kValidPrivileges);
  if (!CatalogReader(context.execution->access, ReadMode::kLatest).find_relation(relation_id))
    return {};
  return Value::from_bool(
      has_tested_privilege(get_tested_authorization(arguments, context), {relation_id, 0}, tested));
}

// Like evaluate_has_privilege(), for any column. With `kNamesColumn`, its name or number follows
// the relation.
template <bool kNamesColumn>
Value has_column_privilege(Arguments arguments, const CallContext& context) {
  const Arguments object = arguments.last(kNamesColumn ? 3 : 2);
  const TestedPrivileges tested =
      parse_privileges(std::string(arguments.back().get_string()), kColumnPrivileges);
  const Authorization authorization =
      get_tested_authorization(arguments, context, object.size() + 1);
  const TablePtr table = CatalogReader(context.execution->access, ReadMode::kLatest)
                             .find_table(static_cast<ObjectId>(object[0].get_integer()));
  if (!table) return {};
  std::optional<std::int64_t> number;
  if (kNamesColumn)
    number = object[1].get_kind() == Value::Kind::kInteger
                 ? object[1].get_integer()
                 : table->get_column(object[1].get_string()).number;
  Value result;
  for (const ColumnDefinition& column : table->columns) {
    if (!column.is_dropped && column.number == number.value_or(column.number))
      result =
          Value::from_bool(result.is_true() ||
                           has_tested_privilege(authorization, {table->id, column.number}, tested));
  }
  return result;
}

Value has_role(Arguments arguments, const CallContext& context) {
  const ExecutionContext& execution = *context.execution;
  CatalogReader catalog(execution.access, ReadMode::kLatest);
  const auto get_role = [&](std::size_t index) {
    if (context.argument_types[index] != TypeId::kOid)
      return execution.authorizer.get_role(catalog, arguments[index].get_string());
    return execution.authorizer
        .find_role(catalog, get_role_name(arguments.subspan(index), context).get_string())
        .value_or(RoleDefinition());
  };
  const RoleDefinition member = arguments.size() == 3
                                    ? get_role(0)
                                    : execution.authorizer.get_current_role(catalog, execution);
  const RoleId role_id = get_role(arguments.size() - 2).id;
  bool is_granted = false;
  for (const absl::string_view item :
       absl::StrSplit(absl::AsciiStrToLower(std::string(arguments.back().get_string())), ',')) {
    absl::string_view keyword = absl::StripAsciiWhitespace(item);
    const bool is_option = absl::ConsumeSuffix(&keyword, " with admin option") ||
                           absl::ConsumeSuffix(&keyword, " with grant option");
    if (keyword != "usage" && keyword != "member" && keyword != "set")
      throw_sql_error(sqlstate::kInvalidParameterValue,
                      fmt::format("unrecognized privilege type: \"{}\"", std::string(item)));
    is_granted |= is_option ? has_admin_option(catalog, member, role_id)
                            : is_member_of(catalog, member, role_id,
                                           keyword == "usage" ? MembershipPath::kInherited
                                                              : MembershipPath::kAny);
  }
  return Value::from_bool(is_granted);
}

// `grants` maps each valid privilege to whether a role that is not the owner has it.
bool has_listed_privilege(const Authorization& authorization, std::string_view text,
                          const std::map<std::string, bool>& grants) {
  bool is_granted = authorization.is_owner;
  for (const absl::string_view item :
       absl::StrSplit(absl::AsciiStrToLower(std::string(text)), ',')) {
    absl::string_view keyword = absl::StripAsciiWhitespace(item);
    const bool is_grant_option = absl::ConsumeSuffix(&keyword, " with grant option");
    const auto grant = grants.find(std::string(keyword));
    if (grant == grants.end()) {
      throw_sql_error(sqlstate::kInvalidParameterValue,
                      fmt::format("unrecognized privilege type: \"{}\"", std::string(keyword)));
    }
    is_granted |= grant->second && !is_grant_option;
  }
  return is_granted;
}

Value has_schema_privilege(Arguments arguments, const CallContext& context) {
  const Authorization authorization = get_tested_authorization(arguments, context);
  const Value& object = arguments[arguments.size() - 2];
  const bool is_oid = object.get_kind() == Value::Kind::kInteger;
  for (const SchemaDefinition& schema : CatalogReader(*context.execution).list_schemas()) {
    if (is_oid ? std::cmp_not_equal(to_integer(schema.id), object.get_integer())
               : schema.name != object.get_string())
      continue;
    const bool has_usage = is_usable_by_public(schema) ||
                           (authorization.get_privileges(schema.id) & kUsagePrivilege) != 0;
    return Value::from_bool(has_listed_privilege(authorization, arguments.back().get_string(),
                                                 {{"create", false}, {"usage", has_usage}}));
  }
  if (!is_oid) throw_undefined_schema(object.get_string());
  return {};
}

Value has_database_privilege(Arguments arguments, const CallContext& context) {
  if (const std::string_view name = arguments[arguments.size() - 2].get_string();
      name != context.execution->database_name) {
    throw_sql_error(sqlstate::kInvalidCatalogName,
                    fmt::format("database \"{}\" does not exist", name));
  }
  return Value::from_bool(has_listed_privilege(
      get_tested_authorization(arguments, context), arguments.back().get_string(),
      {{"connect", true}, {"create", false}, {"temp", true}, {"temporary", true}}));
}

}  // namespace

FunctionTable make_role_functions() {
  using enum TypeId;
  constexpr Volatility kStable = Volatility::kStable;
  const auto check_table = evaluate_has_privilege<kGrantableTablePrivileges>;
  const auto check_sequence = evaluate_has_privilege<kSequencePrivileges>;
  FunctionTable table{
      .functions = {
          {"pg_get_userbyid", {kOid}, kName, get_role_name, kStable},
          {"acldefault", {kChar, kOid}, kAclItemArray, get_default_acl, kStable},
          {"holdfast_is_administrator", {}, kBool, evaluate_is_administrator, kStable},
          {"has_table_privilege", {kRegclass, kText}, kBool, check_table, kStable},
          {"has_table_privilege", {kName, kRegclass, kText}, kBool, check_table, kStable},
          {"has_schema_privilege", {kText, kText}, kBool, has_schema_privilege, kStable},
          {"has_schema_privilege", {kName, kText, kText}, kBool, has_schema_privilege, kStable},
          {"has_schema_privilege", {kOid, kText, kText}, kBool, has_schema_privilege, kStable},
          {"has_schema_privilege", {kOid, kText}, kBool, has_schema_privilege, kStable},
          {"has_schema_privilege", {kName, kOid, kText}, kBool, has_schema_privilege, kStable},
          {"has_schema_privilege", {kOid, kOid, kText}, kBool, has_schema_privilege, kStable},
          {"has_database_privilege", {kText, kText}, kBool, has_database_privilege, kStable},
          {"has_database_privilege", {kName, kText, kText}, kBool, has_database_privilege, kStable},
          {"has_database_privilege", {kOid, kText, kText}, kBool, has_database_privilege, kStable},
          {"has_sequence_privilege", {kRegclass, kText}, kBool, check_sequence, kStable},
          {"has_sequence_privilege", {kName, kRegclass, kText}, kBool, check_sequence, kStable},
          {"has_sequence_privilege", {kOid, kRegclass, kText}, kBool, check_sequence, kStable},
          {"has_table_privilege", {kOid, kRegclass, kText}, kBool, check_table, kStable},
      }};
  for (const std::vector<TypeId>& role_types : {std::vector<TypeId>{}, {kName}, {kOid}}) {
    const auto add_test = [&](std::string_view name, std::vector<TypeId> types, auto evaluate) {
      types.insert(types.begin(), role_types.begin(), role_types.end());
      table.functions.push_back({name, std::move(types), kBool, evaluate, kStable});
    };
    add_test("has_any_column_privilege", {kRegclass, kText}, has_column_privilege<false>);
    add_test("has_column_privilege", {kRegclass, kText, kText}, has_column_privilege<true>);
    add_test("has_column_privilege", {kRegclass, kInt2, kText}, has_column_privilege<true>);
    add_test("pg_has_role", {kName, kText}, has_role);
    add_test("pg_has_role", {kOid, kText}, has_role);
  }
  return table;
}

}  // namespace holdfast::sql
