#include "sql/system_catalog/routine_functions.h"

#include <fmt/format.h>

#include "sql/catalog/authorizer.h"
#include "sql/catalog/oid_input.h"
#include "sql/catalog/routines.h"
#include "sql/catalog/standard_functions.h"
#include "sql/system_catalog/routine_text.h"
#include "sql/types/ascii.h"
#include "sql/types/type_oid.h"

namespace holdfast::sql {
namespace {

// Returns the offset of the first `separator` outside quotes and parentheses, or text.size().
std::size_t find_separator(std::string_view text, char separator) {
  bool is_quoted = false;
  int depth = 0;
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    if (text[offset] == '"') is_quoted = !is_quoted;
    if (is_quoted) continue;
    if (text[offset] == separator && depth == 0) return offset;
    if (text[offset] == '(') ++depth;
    if (text[offset] == ')') --depth;
  }
  return text.size();
}

std::vector<TypeId> parse_type_list(std::string_view text, ExecutionContext& execution) {
  text = ascii::trim_spaces(text);
  if (!text.starts_with('(') || !text.ends_with(')')) {
    throw_sql_error(sqlstate::kInvalidTextRepresentation,
                    fmt::format("expected a {} parenthesis", text.empty() ? "left" : "right"));
  }
  std::vector<TypeId> types;
  for (text = ascii::trim_spaces(text.substr(1, text.size() - 2)); !text.empty();) {
    const std::size_t size = find_separator(text, ',');
    const Value oid = get_function_registry().parse_object_name(TypeId::kRegtype,
                                                                text.substr(0, size), execution);
    types.push_back(get_type_by_oid(oid.get_integer()));
    text.remove_prefix(std::min(size + 1, text.size()));
  }
  return types;
}

// `context.result_type` is regproc or regprocedure.
std::vector<RoutinePtr> find_named_routines(std::string_view text, const CallContext& context) {
  ExecutionContext& execution = *context.execution;
  const bool has_types = context.result_type == TypeId::kRegprocedure;
  const std::size_t name_size = has_types ? find_separator(text, '(') : text.size();
  const ast::RelationName name =
      parse_relation_name(text.substr(0, name_size), execution.database_name);
  CatalogReader catalog(execution);
  catalog.check_schema_usage(name.schema);
  std::vector<RoutinePtr> routines = find_routines(name.schema, name.name, catalog);
  if (has_types) {
    const std::vector<TypeId> types = parse_type_list(text.substr(name_size), execution);
    std::erase_if(routines,
                  [&](const RoutinePtr& routine) { return routine->list_input_types() != types; });
  }
  return routines;
}

Value find_routine_oid(Arguments arguments, const CallContext& context) try {
  const std::vector<RoutinePtr> routines = find_named_routines(arguments[0].get_string(), context);
  return routines.size() == 1 ? Value::from_integer(to_integer(routines[0]->id)) : Value();
} catch (const SqlException& exception) {
  if (exception.get_error().sqlstate != sqlstate::kUndefinedObject) throw;
  return {};
}

Value parse_routine_oid(Arguments arguments, const CallContext& context) {
  const std::string_view text = arguments[0].get_string();
  if (auto oid = parse_oid_text(text)) return *oid;
  const std::vector<RoutinePtr> routines = find_named_routines(text, context);
  if (routines.size() == 1) return Value::from_integer(to_integer(routines[0]->id));
  if (routines.empty())
    throw_sql_error(sqlstate::kUndefinedFunction,
                    fmt::format("function \"{}\" does not exist", text));
  throw_sql_error(sqlstate::kAmbiguousFunction,
                  fmt::format("more than one function named \"{}\"", text));
}

Value format_routine_oid(Arguments arguments, const CallContext& context) {
  const std::int64_t oid = arguments[0].get_integer();
  if (oid == 0) return Value::from_string("-");
  CatalogReader catalog(*context.execution);
  const RoutinePtr routine = find_routine(static_cast<ObjectId>(oid), catalog);
  if (routine == nullptr) return Value::from_string(std::to_string(oid));
  if (context.argument_types[0] == TypeId::kRegprocedure)
    return Value::from_string(format_routine_signature(*routine, catalog));
  return Value::from_string(find_routines("", routine->name, catalog).size() == 1
                                ? format_routine_name(*routine, catalog)
                                : format_qualified_name(routine->schema, routine->name));
}

Value is_function_visible(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  const RoutinePtr routine =
      find_routine(static_cast<ObjectId>(arguments[0].get_integer()), catalog);
  return routine ? Value::from_bool(is_routine_visible(*routine, catalog)) : Value();
}

// The arguments are an optional role, a routine and a privilege.
Value has_function_privilege(Arguments arguments, const CallContext& context) {
  ExecutionContext& execution = *context.execution;
  const std::size_t index = arguments.size() - 2;
  const Value oid =
      context.argument_types[index] == TypeId::kOid
          ? arguments[index]
          : parse_routine_oid(arguments.subspan(index), {{}, TypeId::kRegprocedure, &execution});
  if (!ascii::equals_ignoring_case(ascii::trim_spaces(arguments.back().get_string()), "execute")) {
    throw_sql_error(
        sqlstate::kInvalidParameterValue,
        fmt::format("unrecognized privilege type: \"{}\"", arguments.back().get_string()));
  }
  CatalogReader catalog(execution, ReadMode::kLatest);
  const RoutinePtr routine = find_routine(static_cast<ObjectId>(oid.get_integer()), catalog);
  if (routine == nullptr) return {};
  const std::string_view name = index == 0 ? execution.user_name : arguments[0].get_string();
  const RoleDefinition role =
      name == kPublicRoleName ? RoleDefinition{} : execution.authorizer.get_role(catalog, name);
  return Value::from_bool(
      routine->is_executable_by_public ||
      (read_authorization(catalog, role).get_privileges(routine->id) & kExecutePrivilege) != 0);
}

// Every body is a string.

template <auto kFormat>
Value describe_routine(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  const RoutinePtr routine =
      find_routine(static_cast<ObjectId>(arguments[0].get_integer()), catalog);
  if (routine == nullptr) return {};
  const std::optional<std::string> text = kFormat(*routine, {catalog, *context.execution});
  return text ? Value::from_string(*text) : Value();
}

}  // namespace

FunctionTable make_routine_functions() {
  using enum TypeId;
  constexpr Volatility kStable = Volatility::kStable;
  return {
      .functions =
          {
              {"has_function_privilege", {kOid, kText}, kBool, has_function_privilege, kStable},
              {"has_function_privilege", {kText, kText}, kBool, has_function_privilege, kStable},
              {"has_function_privilege",
               {kName, kOid, kText},
               kBool,
               has_function_privilege,
               kStable},
              {"has_function_privilege",
               {kName, kText, kText},
               kBool,
               has_function_privilege,
               kStable},
              {"pg_get_function_sqlbody",
               {kOid},
               kText,
               describe_routine<format_stored_body>,
               kStable},
              {"to_regproc", {kText}, kRegproc, find_routine_oid, kStable},
              {"to_regprocedure", {kText}, kRegprocedure, find_routine_oid, kStable},
              {"pg_function_is_visible", {kOid}, kBool, is_function_visible, kStable},
              {"pg_get_functiondef",
               {kOid},
               kText,
               describe_routine<format_routine_definition>,
               kStable},
              {"pg_get_function_arguments",
               {kOid},
               kText,
               describe_routine<format_routine_parameters>,
               kStable},
              {"pg_get_function_identity_arguments",
               {kOid},
               kText,
               describe_routine<format_identity_parameters>,
               kStable},
              {"pg_get_function_result",
               {kOid},
               kText,
               describe_routine<format_routine_result>,
               kStable},
          },
      .casts = {
          {kRegproc, kRegprocedure, CastContext::kImplicit},
          {kRegprocedure, kRegproc, CastContext::kImplicit},
          {kText, kRegproc, CastContext::kExplicit, parse_routine_oid, kStable},
          {kRegproc, kText, CastContext::kAssignment, format_routine_oid, kStable},
          {kText, kRegprocedure, CastContext::kExplicit, parse_routine_oid, kStable},
          {kRegprocedure, kText, CastContext::kAssignment, format_routine_oid, kStable},
      }};
}

}  // namespace holdfast::sql
