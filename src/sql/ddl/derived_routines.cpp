#include "sql/ddl/derived_routines.h"

#include <fmt/ranges.h>

#include "sql/catalog/authorizer.h"
#include "sql/catalog/routines.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/routine_entries.h"
#include "sql/functions/overload_resolution.h"
#include "sql/functions/value_conversion.h"
#include "sql/types/type_info.h"
#include "sql/types/user_type.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

void check_definition(bool is_valid, std::string_view message) {
  if (!is_valid) throw_sql_error(sqlstate::kInvalidFunctionDefinition, std::string(message));
}

bool needs_no_conversion(TypeId source_type, TypeId target_type) {
  if (source_type == target_type) return true;
  const auto cast =
      get_function_registry().find_cast(source_type, target_type, CastContext::kImplicit);
  return cast && cast->function == nullptr;
}

struct Implementation {
  RoutinePtr function;
  TypeId result_type;
};

// Returns the scalar function `name` that accepts `types` without a conversion. Throws 42883.
Implementation get_implementation(CatalogReader& catalog, const ast::RelationName& name,
                                  const std::vector<TypeId>& types) {
  std::vector<RoutinePtr> functions = find_routines(name.schema, name.name, catalog);
  std::erase_if(functions, [](const RoutinePtr& routine) {
    return routine->kind != RoutineKind::kFunction || routine->returns_set;
  });
  std::vector<Function> overloads;
  for (const RoutinePtr& function : functions) {
    if (function->list_input_types() == types) return {function, function->result_type};
    overloads.push_back({name.name, function->list_input_types(), function->result_type});
  }
  const std::vector<ResolvedCall> calls =
      select_overloads(get_function_registry(), overloads, types);
  if (calls.size() == 1 && std::ranges::equal(types, calls[0].argument_types, needs_no_conversion))
    return {functions[calls[0].function - overloads.data()], calls[0].result_type};
  std::vector<std::string> type_names;
  type_names.reserve(types.size());
  for (const TypeId type : types) type_names.push_back(format_type_name(type));
  throw_formatted_error(sqlstate::kUndefinedFunction, "function {}({}) does not exist", name.name,
                        fmt::join(type_names, ", "));
}

void resolve_aggregate(CatalogEditor& editor, const ast::CreateRoutine& statement,
                       RoutineDefinition& routine) {
  check_definition(statement.state_type.has_value(), "aggregate stype must be specified");
  CatalogReader& catalog = editor.open_reader();
  const TypeId state_type = resolve_type_name(statement.state_type->name, catalog).type_id;
  std::vector<TypeId> types = routine.list_input_types();
  instantiate_type(state_type, routine, types);  // Checks that the inputs determine it.
  types.insert(types.begin(), state_type);
  const Implementation transition = get_implementation(catalog, statement.function, types);
  if (transition.result_type != state_type) {
    throw_formatted_error(sqlstate::kDatatypeMismatch,
                          "return type of transition function {} is not {}",
                          statement.function.name, format_type_name(state_type));
  }
  check_definition(
      !transition.function->is_strict || statement.initial_state ||
          (types.size() > 1 && needs_no_conversion(types[1], state_type)),
      "a strict transition function needs an initial value, or an input of the state's type");
  if (statement.initial_state && !is_polymorphic_type(state_type))
    convert_value(Value::from_string(*statement.initial_state), TypeId::kUnknown, state_type,
                  kNoTypeModifier, editor.get_context());
  routine.function_id = transition.function->id;
  routine.state_type = routine.result_type = state_type;
  routine.initial_state = statement.initial_state;
  // The definition keeps only the base type of a domain.
  if (const ResolvedType declared_type =
          resolve_type_or_domain(statement.state_type->name, catalog);
      routine.initial_state && declared_type.domain_id != kNoObject &&
      declared_type.type_modifier != kNoTypeModifier) {
    const Value state =
        convert_value(Value::from_string(*routine.initial_state), TypeId::kUnknown, state_type,
                      declared_type.type_modifier, editor.get_context());
    routine.initial_state = format_text_value(state_type, state, {});
  }
  if (statement.final_function.name.empty()) return;
  const Implementation final_step =
      get_implementation(catalog, statement.final_function, {state_type});
  routine.final_function_id = final_step.function->id;
  routine.result_type = final_step.result_type;
}

bool is_string_type(TypeId type) { return get_type_info(type).category == TypeCategory::kString; }

// Other casts of the registry convert through text, and have no row in PostgreSQL's pg_cast.
bool has_builtin_cast(TypeId source_type, TypeId target_type) {
  return is_string_type(source_type) == is_string_type(target_type) && !is_user_type(source_type) &&
         !is_user_type(target_type) &&
         get_function_registry().find_cast(source_type, target_type, CastContext::kExplicit);
}

ObjectId get_cast_function(CatalogReader& catalog, const ast::RoutineName& name, TypeId source_type,
                           TypeId target_type) {
  if (name.input_types && name.input_types->size() != 1)
    throw_unsupported("a cast function without exactly one parameter");
  const Implementation implementation = get_implementation(catalog, name.name, {source_type});
  if (needs_no_conversion(implementation.result_type, target_type))
    return implementation.function->id;
  throw_sql_error(sqlstate::kInvalidObjectDefinition,
                  "return data type of cast function must match the target data type");
}

}  // namespace

void resolve_implementation(CatalogEditor& editor, const ast::CreateRoutine& statement,
                            RoutineDefinition& routine) {
  check_definition(!statement.function.name.empty(), "the function must be specified");
  routine.volatility = Volatility::kImmutable;  // As in pg_proc. A call has that of the functions.
  if (routine.kind == RoutineKind::kAggregate) return resolve_aggregate(editor, statement, routine);
  check_definition(!routine.parameters.empty() && routine.parameters.size() <= 2,
                   "an operator needs one or two argument types");
  const Implementation implementation =
      get_implementation(editor.open_reader(), statement.function, routine.list_input_types());
  routine.function_id = implementation.function->id;
  routine.result_type = implementation.result_type;
}

void change_cast_routine(CatalogEditor& editor, const ast::ChangeCast& statement,
                         TypeId source_type, TypeId target_type) {
  // Such a cast would run the owner's function in every statement of an administrator.
  if (!is_user_type(source_type) && !is_user_type(target_type) &&
      !is_administrator(editor.get_context())) {
    throw SqlException({.sqlstate = sqlstate::kInsufficientPrivilege,
                        .message = "permission denied to change a cast between built-in types",
                        .detail = "Only a role with SUPERUSER may do that."});
  }
  RoutineDefinition cast{.schema = std::string(kCatalogSchema),
                         .name = make_cast_name(source_type),
                         .kind = RoutineKind::kCast,
                         .language = RoutineLanguage::kSql,
                         .parameters = {{.type_id = source_type}, {.type_id = target_type}},
                         .result_type = target_type};
  const RoutinePtr old_cast = lock_overloads(editor, cast);
  if (statement.is_drop) {
    if (old_cast && lock_routine(editor, old_cast->id, LockMode::kForUpdate))
      return drop_routine(editor, *old_cast, statement.is_cascade);
    const std::string message = describe_routine(editor, cast) + " does not exist";
    if (!statement.if_exists) throw_sql_error(sqlstate::kUndefinedObject, message);
    return editor.send_notice(message + ", skipping");
  }
  if (source_type == target_type)
    throw_unsupported("a cast between a type and itself or its domain");
  if (old_cast || has_builtin_cast(source_type, target_type))
    throw_sql_error(sqlstate::kDuplicateObject, describe_routine(editor, cast) + " already exists");
  const auto is_text = [](TypeId type) { return is_string_type(type) || type == TypeId::kJson; };
  if (statement.is_binary && (!is_text(source_type) || !is_text(target_type)))
    throw_unsupported("WITHOUT FUNCTION for types other than strings and json");
  if (statement.function)
    cast.function_id =
        get_cast_function(editor.open_reader(), *statement.function, source_type, target_type);
  if (statement.is_assignment)
    cast.cast_context = statement.is_implicit ? CastContext::kImplicit : CastContext::kAssignment;
  cast.id = editor.get_access().get_writer().allocate_id();
  store_routine(editor, nullptr, &cast);
}

}  // namespace holdfast::sql
