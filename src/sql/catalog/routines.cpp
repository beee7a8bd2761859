#include "sql/catalog/routines.h"

#include <algorithm>

#include "sql/catalog/extensions.h"
#include "sql/catalog/standard_functions.h"
#include "sql/catalog/user_types.h"
#include "sql/catalog/virtual_tables.h"
#include "sql/functions/window_functions.h"
#include "sql/parser/sql_text.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

// These implement syntax, and PostgreSQL has no functions with their names.
constexpr auto kUnlistedNames = std::to_array<std::string_view>(
    {"array_slice", "assign_subscript", "array_subscript", "current_date", "is_complete_row",
     "is_null_row", "localtime", "localtimestamp", "name_subscript", "named_row", "row"});

RoutinePtr describe_function(const Function& function, RoutineKind kind) {
  RoutineDefinition routine{.id = ObjectId{to_integer(function.id)},
                            .schema = std::string(kCatalogSchema),
                            .name = std::string(function.name),
                            .kind = kind,
                            .result_type = function.result_type,
                            .returns_set = function.is_set_returning(),
                            .volatility = function.volatility,
                            .is_strict = function.is_strict && kind == RoutineKind::kFunction,
                            .body = std::string(function.name),
                            .parallel_safety = ParallelSafety::kSafe};
  for (const TypeId type : function.parameter_types)
    routine.parameters.push_back({.type_id = type});
  if (function.is_variadic) {
    RoutineParameter& last = routine.parameters.back();
    last.mode = ParameterMode::kVariadic;
    if (const TypeId type = find_array_type(last.type_id); type != TypeId::kUnspecified)
      last.type_id = type;
  }
  for (const FunctionColumn& column : function.output_columns) {
    routine.parameters.push_back({std::string(column.name), column.type, ParameterMode::kOut});
  }
  return std::make_shared<const RoutineDefinition>(std::move(routine));
}

void append_window_functions(std::vector<RoutinePtr>& routines) {
  for (const WindowFunction& window : kWindowFunctions) {
    for (std::size_t count = window.min_argument_count; count <= window.max_argument_count;
         ++count) {
      std::vector<TypeId> types = {window.result_type, TypeId::kInt4, window.result_type};
      types.resize(count);
      const std::string signature =
          "window " + std::string(window.name) + " " + std::to_string(count);
      routines.push_back(describe_function(
          make_internal_function(signature, {window.name, types, window.result_type}),
          RoutineKind::kWindow));
    }
  }
}

// In name order.
const std::vector<RoutinePtr>& get_builtin_routines() {
  static const std::vector<RoutinePtr> kRoutines = [] {
    const FunctionRegistry& registry = get_function_registry();
    std::vector<RoutinePtr> routines = {
        describe_function({.name = "array_in",
                           .parameter_types = {TypeId::kCstring, TypeId::kOid, TypeId::kInt4},
                           .result_type = TypeId::kAnyArray,
                           .id = FunctionId{kArrayInputFunctionOid}},
                          RoutineKind::kFunction)};
    for (const std::string_view name : registry.list_function_names()) {
      if (std::ranges::count(kUnlistedNames, name) > 0) continue;
      for (const Function& function : registry.find_functions(name)) {
        routines.push_back(describe_function(
            function, function.is_aggregate() ? RoutineKind::kAggregate : RoutineKind::kFunction));
      }
    }
    append_window_functions(routines);
    std::ranges::stable_sort(routines, {}, &RoutineDefinition::name);
    return routines;
  }();
  return kRoutines;
}

std::string_view get_routine_extension(const RoutineDefinition& builtin) {
  const Function* function =
      get_function_registry().find_function(FunctionId{to_integer(builtin.id)});
  return function != nullptr ? get_owning_extension(*function) : "";
}

// Returns `builtin` with the schema of `extension`, if any, or null if that is not installed.
RoutinePtr locate_builtin(const RoutinePtr& builtin, std::string_view extension,
                          CatalogReader& catalog) {
  if (extension.empty()) return builtin;
  const auto installed = catalog.find_extension(extension);
  if (!installed) return nullptr;
  const auto routine = std::make_shared<RoutineDefinition>(*builtin);
  routine->schema = installed->schema.name;
  return routine;
}

std::vector<RoutinePtr> find_schema_routines(std::string_view schema, std::string_view name,
                                             CatalogReader& catalog) {
  std::vector<RoutinePtr> routines;
  if (schema != kCatalogSchema) routines = catalog.find_stored_routines(schema, name);
  for (const RoutinePtr& builtin :
       std::ranges::equal_range(get_builtin_routines(), name, {}, &RoutineDefinition::name)) {
    // pgcrypto has an alias of the core function.
    const bool is_alias = name == "gen_random_uuid" && schema != kCatalogSchema;
    RoutinePtr routine =
        locate_builtin(builtin, is_alias ? "pgcrypto" : get_routine_extension(*builtin), catalog);
    if (schema == kPublicSchema && name == "uuid_generate_v4")
      return routines.empty() ? std::vector{builtin} : routines;
    if (routine && routine->schema == schema) routines.push_back(std::move(routine));
  }
  return routines;
}

}  // namespace

RoutinePtr find_routine(ObjectId id, CatalogReader& catalog) {
  static const auto kBuiltinsById = [] {
    std::map<ObjectId, RoutinePtr> routines;
    for (const RoutinePtr& routine : get_builtin_routines()) routines[routine->id] = routine;
    return routines;
  }();
  const auto builtin = kBuiltinsById.find(id);
  return builtin != kBuiltinsById.end() ? builtin->second : catalog.find_stored_routine(id);
}

std::vector<RoutinePtr> find_routines(std::string_view schema, std::string_view name,
                                      CatalogReader& catalog) {
  if (!schema.empty()) return find_schema_routines(schema, name, catalog);
  std::vector<RoutinePtr> routines;
  for (const std::string& searched_schema : catalog.list_searched_schemas()) {
    if (is_temporary_schema(searched_schema)) continue;
    for (RoutinePtr& routine : find_schema_routines(searched_schema, name, catalog)) {
      if (std::ranges::count(routines, routine->list_input_types(),
                             &RoutineDefinition::list_input_types) == 0)
        routines.push_back(std::move(routine));
    }
  }
  return routines;
}

std::vector<RoutinePtr> list_all_routines(CatalogReader& catalog) {
  std::vector<RoutinePtr> routines = get_builtin_routines();
  std::erase_if(routines,
                [](const RoutinePtr& routine) { return !get_routine_extension(*routine).empty(); });
  std::ranges::move(catalog.list_stored_routines(), std::back_inserter(routines));
  return routines;
}

std::string make_cast_name(TypeId source_type) {
  return fmt::format("cast from {}", to_integer(source_type));
}

std::vector<RoutinePtr> list_declared_casts(TypeId source_type, CatalogReader& catalog) {
  return catalog.find_stored_routines(kCatalogSchema, make_cast_name(source_type));
}

RoutinePtr find_declared_cast(TypeId source_type, TypeId target_type, CatalogReader& catalog) {
  if (source_type == target_type || source_type == TypeId::kUnknown) return nullptr;
  const std::vector<RoutinePtr> casts = list_declared_casts(source_type, catalog);
  const auto cast = std::ranges::find(casts, target_type, &RoutineDefinition::result_type);
  return cast != casts.end() ? *cast : nullptr;
}

RoutinePtr get_called_routine(const resolved::RoutineCall& call, CatalogReader& catalog) {
  RoutinePtr routine = find_routine(call.routine_id, catalog);
  if (routine && std::ranges::all_of(call.parameter_indexes, [&](std::uint32_t index) {
        return index < routine->parameters.size();
      }))
    return routine;
  throw_formatted_error(sqlstate::kUndefinedFunction, "function with OID {} does not exist",
                        to_integer(call.routine_id));
}

ResolvedList list_routine_inputs(const RoutineDefinition& routine,
                                 const resolved::RoutineCall& call, const ResolvedList& arguments) {
  // The second parameter of a cast only records its target type.
  if (routine.kind == RoutineKind::kCast) return arguments;
  ResolvedList inputs;
  for (std::uint32_t index = 0; index < routine.parameters.size(); ++index) {
    const RoutineParameter& parameter = routine.parameters[index];
    if (!is_input_mode(parameter.mode)) continue;
    const auto match = std::ranges::find(call.parameter_indexes, index);
    inputs.push_back(match == call.parameter_indexes.end()
                         ? decode_expression(parameter.default_expression)
                         : arguments[match - call.parameter_indexes.begin()]);
    if (parameter.domain_id == kNoObject) continue;
    inputs.back() = make_resolved(resolved::Cast{.domain_id = parameter.domain_id},
                                  inputs.back()->type, {inputs.back()});
  }
  return inputs;
}

bool is_polymorphic_type(TypeId type) {
  return !is_user_type(type) && type != TypeId::kAny && get_type_info(type).name.starts_with("any");
}

TypeId instantiate_type(TypeId type, const RoutineDefinition& routine,
                        std::span<const TypeId> input_types) {
  if (!is_polymorphic_type(type)) return type;
  const auto is_array = [](TypeId other) {
    return other == TypeId::kAnyArray || other == TypeId::kAnyCompatibleArray;
  };
  const std::vector<TypeId> declared_types = routine.list_input_types();
  for (std::size_t index = 0; index < declared_types.size(); ++index) {
    const TypeId declared = declared_types[index];
    if (!are_in_one_family(declared, type)) continue;
    if (is_array(declared) == is_array(type) || input_types[index] == declared)
      return input_types[index];
    return is_array(type) ? get_array_type(input_types[index])
                          : get_element_type(input_types[index]);
  }
  throw SqlException(
      {.sqlstate = sqlstate::kInvalidFunctionDefinition,
       .message = "cannot determine result data type",
       .detail = fmt::format("A result of type {} requires a polymorphic input of its family.",
                             format_type_name(type))});
}

bool can_stand_for_domain(TypeId type) {
  return type == TypeId::kAnyElement || type == TypeId::kAnyNonArray ||
         type == TypeId::kAnyCompatible;
}

bool are_in_one_family(TypeId left, TypeId right) {
  const auto is_compatible = [](TypeId type) {
    return type == TypeId::kAnyCompatible || type == TypeId::kAnyCompatibleArray;
  };
  return is_polymorphic_type(left) && is_polymorphic_type(right) &&
         is_compatible(left) == is_compatible(right);
}

bool is_polymorphic_array(TypeId type) {
  return type == TypeId::kAnyArray || type == TypeId::kAnyCompatibleArray;
}

ObjectId instantiate_domain(TypeId type, const RoutineDefinition& routine,
                            std::span<const ObjectId> input_domain_ids) {
  if (input_domain_ids.empty() || !can_stand_for_domain(type)) return kNoObject;
  const std::vector<TypeId> declared_types = routine.list_input_types();
  for (std::size_t index = 0; index < std::min(declared_types.size(), input_domain_ids.size());
       ++index) {
    if (are_in_one_family(declared_types[index], type)) return input_domain_ids[index];
  }
  return kNoObject;
}

ObjectId instantiate_element_domain(TypeId type, const RoutineDefinition& routine,
                                    std::span<const ObjectId> input_domain_ids) {
  if (!is_polymorphic_array(type)) return kNoObject;
  return instantiate_domain(
      type == TypeId::kAnyArray ? TypeId::kAnyElement : TypeId::kAnyCompatible, routine,
      input_domain_ids);
}

ObjectId get_parameter_domain(const RoutineParameter& parameter, const RoutineDefinition& routine,
                              std::span<const ObjectId> input_domain_ids) {
  return parameter.domain_id != kNoObject
             ? parameter.domain_id
             : instantiate_domain(parameter.type_id, routine, input_domain_ids);
}

ObjectId get_result_domain(const RoutineDefinition& routine,
                           std::span<const ObjectId> input_domain_ids) {
  return routine.result_domain_id != kNoObject
             ? routine.result_domain_id
             : instantiate_domain(routine.result_type, routine, input_domain_ids);
}

std::vector<RecordField> list_output_fields(const RoutineDefinition& routine,
                                            std::span<const TypeId> input_types,
                                            std::span<const ObjectId> input_domain_ids) {
  std::vector<RecordField> fields;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (!is_output_mode(parameter.mode)) continue;
    const auto number = static_cast<ColumnNumber>(fields.size() + 1);
    fields.push_back({parameter.name.empty() ? fmt::format("column{}", number) : parameter.name,
                      number, instantiate_type(parameter.type_id, routine, input_types)});
    fields.back().domain_id = get_parameter_domain(parameter, routine, input_domain_ids);
    fields.back().element_domain_id =
        instantiate_element_domain(parameter.type_id, routine, input_domain_ids);
  }
  return fields;
}

TablePtr get_row_relation(const ast::RelationName& name, CatalogReader& catalog) {
  const std::optional<RelationEntry> entry = catalog.find_relation(name.schema, name.name);
  const TablePtr type = entry && entry->kind == RelationKind::kCompositeType
                            ? catalog.find_table(entry->id)
                            : nullptr;
  return type ? type : catalog.get_table(name);
}

ColumnDefinition get_referenced_column(std::span<const std::string> names, CatalogReader& catalog) {
  if (names.size() < 2)
    throw_formatted_error(sqlstate::kUndefinedObject, "variable \"{}\" does not exist",
                          names.back());
  return get_row_relation(
             {names.size() > 2 ? names[names.size() - 3] : "", names[names.size() - 2]}, catalog)
      ->get_column(names.back());
}

bool is_routine_visible(const RoutineDefinition& routine, CatalogReader& catalog) {
  return std::ranges::count(find_routines("", routine.name, catalog), routine.id,
                            &RoutineDefinition::id) > 0;
}

std::string format_routine_name(const RoutineDefinition& routine, CatalogReader& catalog) {
  return is_routine_visible(routine, catalog) ? format_identifier(routine.name)
                                              : format_qualified_name(routine.schema, routine.name);
}

std::string format_routine_signature(const RoutineDefinition& routine, CatalogReader& catalog) {
  if (routine.kind == RoutineKind::kCast) {
    return replace_type_references(
        fmt::format("from {} to {}", format_type_name(routine.parameters[0].type_id),
                    format_type_name(routine.result_type)),
        catalog);
  }
  std::string type_names;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (!is_input_mode(parameter.mode)) continue;
    type_names.append(type_names.empty() ? "" : ",")
        .append(format_type_name(parameter.get_declared_type()));
  }
  return format_routine_name(routine, catalog) + "(" +
         replace_type_references(type_names, catalog) + ")";
}

}  // namespace holdfast::sql
