#include "sql/ddl/routine_ddl.h"

#include "sql/binder/definition_binder.h"
#include "sql/binder/domain_lowering.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/routines.h"
#include "sql/catalog/user_types.h"
#include "sql/ddl/defaults_ddl.h"
#include "sql/ddl/derived_routines.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/role_ddl.h"
#include "sql/ddl/routine_entries.h"
#include "sql/ddl/stored_bodies.h"
#include "sql/resolved/deparser.h"
#include "sql/routine_runner.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMaxInputCount = 100;
constexpr std::size_t kMaxParameterCount = 1664;

[[noreturn]] void throw_invalid_definition(std::string message) {
  throw_sql_error(sqlstate::kInvalidFunctionDefinition, std::move(message));
}

ResolvedType resolve_routine_type(const ast::RoutineType& type, CatalogReader& catalog) {
  if (type.column_names.empty()) return resolve_type_or_domain(type.name, catalog);
  const ColumnDefinition column = get_referenced_column(type.column_names, catalog);
  return {.type_id = column.type_id, .domain_id = column.domain_id};
}

void check_supported_type(TypeId type) {
  using enum TypeId;
  constexpr std::array kPseudoTypes = {kRecord,     kRecordArray,   kVoid,
                                       kAnyElement, kAnyArray,      kAnyNonArray,
                                       kAnyEnum,    kAnyCompatible, kAnyCompatibleArray};
  if (std::ranges::count(kPseudoTypes, type) > 0 ||
      (type != kUnknown && get_type_info(type).category != TypeCategory::kPseudo))
    return;
  throw_unsupported("a parameter or a result of type " + format_type_name(type));
}

void add_parameter(CatalogEditor& editor, RoutineDefinition& routine,
                   const ast::ParameterDeclaration& declaration) {
  const ResolvedType declared_type = resolve_routine_type(declaration.type, editor.open_reader());
  RoutineParameter parameter{.name = declaration.name,
                             .type_id = declared_type.type_id,
                             .mode = declaration.mode,
                             .domain_id = declared_type.domain_id};
  const TypeId type = parameter.type_id;
  const bool is_input = is_input_mode(parameter.mode);
  check_supported_type(type);
  if (parameter.mode == ParameterMode::kVariadic && !is_array_type(type) &&
      type != TypeId::kAnyArray && type != TypeId::kAnyCompatibleArray)
    throw_invalid_definition("VARIADIC parameter must be an array");
  for (const RoutineParameter& earlier : routine.parameters) {
    if (!parameter.name.empty() && earlier.name == parameter.name &&
        ((is_input && is_input_mode(earlier.mode)) ||
         (is_output_mode(parameter.mode) && is_output_mode(earlier.mode)) ||
         routine.language == RoutineLanguage::kPlpgsql)) {
      throw_invalid_definition(
          fmt::format("parameter name \"{}\" used more than once", parameter.name));
    }
    if (!is_input && routine.kind != RoutineKind::kProcedure) continue;
    if (earlier.mode == ParameterMode::kVariadic)
      throw_invalid_definition("VARIADIC parameter must be the last input parameter");
    if (!earlier.default_expression.is_empty() && !declaration.default_value)
      throw_invalid_definition(
          "input parameters after one with a default value must also have defaults");
  }
  if (declaration.default_value) {
    if (!is_input) throw_invalid_definition("only input parameters can have default values");
    if (is_polymorphic_type(type)) throw_unsupported("a default for a polymorphic parameter");
    ExpressionOptions options{.construct = "DEFAULT expressions", .target_type = type};
    // The fields of a domain give a bare number its unit. Each call applies any other modifier.
    if (type == TypeId::kInterval) {
      options.target_modifier =
          find_domain_modifier(parameter.domain_id, editor.open_reader()).value_or(kNoTypeModifier);
    }
    parameter.default_expression =
        editor.define_locked_expression(*declaration.default_value, options);
  }
  routine.parameters.push_back(std::move(parameter));
  if (routine.parameters.size() > kMaxParameterCount ||
      routine.list_input_types().size() > kMaxInputCount) {
    throw_formatted_error(sqlstate::kTooManyArguments,
                          "functions cannot have more than {} arguments and {} parameters",
                          kMaxInputCount, kMaxParameterCount);
  }
}

ResolvedType resolve_result_type(CatalogEditor& editor, const RoutineDefinition& routine,
                                 const std::optional<ast::RoutineType>& declared_type) {
  // These two calls check that the inputs determine each polymorphic type.
  const std::size_t output_count = list_output_fields(routine, routine.list_input_types()).size();
  if (routine.kind == RoutineKind::kProcedure)
    return {output_count == 0 ? TypeId::kVoid : TypeId::kRecord};
  if (!declared_type && output_count == 0)
    throw_invalid_definition("function result type must be specified");
  const auto output =
      std::ranges::find_if(routine.parameters, is_output_mode, &RoutineParameter::mode);
  const TypeId implied_type = output_count == 1 ? output->type_id : TypeId::kRecord;
  if (output_count == 1 && implied_type == TypeId::kRecord)
    throw_unsupported("a single output parameter of type record");
  ResolvedType result = declared_type ? resolve_routine_type(*declared_type, editor.open_reader())
                                      : ResolvedType{implied_type};
  if (output_count == 1) result.domain_id = output->domain_id;
  const TypeId type = result.type_id;
  instantiate_type(type, routine, routine.list_input_types());
  if (output_count > 0 && type != implied_type)
    throw_invalid_definition(
        fmt::format("function result type must be {} because of OUT parameters",
                    format_type_name(implied_type)));
  if (type != TypeId::kTrigger && type != TypeId::kEventTrigger) {
    check_supported_type(type);
  } else if (routine.language == RoutineLanguage::kSql || routine.returns_set ||
             !routine.parameters.empty()) {
    throw_invalid_definition(
        "a trigger function must be written in PL/pgSQL, have no declared arguments and return no "
        "set");
  }
  return result;
}

void change_setting(const ExecutionContext& context, RoutineDefinition& routine,
                    const ast::RoutineSetting& change) {
  context.access.check_interrupts();
  if (change.name.empty()) return routine.settings.clear();
  if (is_role_setting(change.name))
    throw_unsupported("SET " + change.name + " as a clause of a routine");
  const CheckedSetting setting = context.session.check_setting(
      change.name,
      change.is_from_current ? context.session.get_setting(change.name) : change.value);
  if (setting.needs_administrator && !is_administrator(context))
    throw_formatted_error(sqlstate::kInsufficientPrivilege,
                          "permission denied to set parameter \"{}\"", setting.name);
  std::erase_if(routine.settings, [&](const auto& entry) { return entry.first == setting.name; });
  if (!setting.value) return;
  // No session could apply more.
  constexpr std::size_t kMaxSettingCount = 1000;
  if (routine.settings.size() >= kMaxSettingCount) {
    throw_formatted_error(sqlstate::kProgramLimitExceeded, "a routine can have at most {} settings",
                          kMaxSettingCount);
  }
  routine.settings.emplace_back(setting.name, *setting.value);
}

void apply_options(const ExecutionContext& context, RoutineDefinition& routine,
                   const ast::RoutineOptions& options) {
  if (routine.kind == RoutineKind::kProcedure &&
      (options.volatility || options.is_strict || options.is_leakproof || options.parallel_safety ||
       options.cost || options.row_estimate)) {
    throw_invalid_definition("invalid attribute in procedure definition");
  }
  if (options.row_estimate && !routine.returns_set)
    throw_sql_error(sqlstate::kInvalidParameterValue,
                    "ROWS is not applicable when function does not return a set");
  if (options.is_leakproof.value_or(false) && !is_administrator(context)) {
    throw_sql_error(sqlstate::kInsufficientPrivilege,
                    "only a role with SUPERUSER can define a leakproof function");
  }
  routine.volatility = options.volatility.value_or(routine.volatility);
  routine.is_strict = options.is_strict.value_or(routine.is_strict);
  routine.is_security_definer = options.is_security_definer.value_or(routine.is_security_definer);
  routine.is_leakproof = options.is_leakproof.value_or(routine.is_leakproof);
  routine.parallel_safety = options.parallel_safety.value_or(routine.parallel_safety);
  routine.cost = options.cost.value_or(routine.cost);
  if (routine.cost == "100") routine.cost.clear();  // The default.
  routine.row_estimate = options.row_estimate.value_or(routine.row_estimate);
  for (const ast::RoutineSetting& change : options.settings)
    change_setting(context, routine, change);
}

// Stored calls rely on the result, and on the names, positions and defaults of the parameters.
void check_replacement(const RoutineDefinition& old_routine, const RoutineDefinition& routine) {
  if (old_routine.kind != routine.kind)
    throw_sql_error(sqlstate::kWrongObjectType, "cannot change routine kind");
  const auto list_result_columns = [](const RoutineDefinition& source) {
    std::vector<std::pair<std::string, TypeId>> columns;
    if (source.result_type != TypeId::kRecord) return columns;
    for (const RecordField& field : list_output_fields(source, source.list_input_types()))
      columns.emplace_back(field.name, field.type_id);
    return columns;
  };
  if (old_routine.get_declared_result_type() != routine.get_declared_result_type() ||
      old_routine.returns_set != routine.returns_set ||
      list_result_columns(old_routine) != list_result_columns(routine)) {
    throw_invalid_definition("cannot change return type of existing function");
  }
  for (std::size_t index = 0; index < old_routine.parameters.size(); ++index) {
    const RoutineParameter& parameter = old_routine.parameters[index];
    if (!is_input_mode(parameter.mode)) continue;
    if (index >= routine.parameters.size() || !is_input_mode(routine.parameters[index].mode))
      throw_unsupported("moving an input parameter past an output parameter");
    if (parameter.domain_id != routine.parameters[index].domain_id)
      throw_unsupported("overloading a function on a domain and its base type");
    if (!parameter.name.empty() && parameter.name != routine.parameters[index].name)
      throw_invalid_definition(
          fmt::format("cannot change name of input parameter \"{}\"", parameter.name));
    if (!parameter.default_expression.is_empty() &&
        routine.parameters[index].default_expression.is_empty())
      throw_invalid_definition("cannot remove parameter defaults from existing function");
  }
}

// Returns null only with `if_exists`.
RoutinePtr find_named_routine(CatalogReader& catalog, const ast::RoutineName& name,
                              bool if_exists) {
  const std::string_view kind = name.kind ? get_kind_name(*name.kind) : "function";
  if (!if_exists) catalog.check_schema_exists(name.name.schema);
  std::vector<RoutinePtr> routines = find_routines(name.name.schema, name.name.name, catalog);
  if (name.input_types) {
    std::vector<TypeId> types;
    for (const ast::RoutineType& type : *name.input_types) {
      if (if_exists && type.column_names.empty() &&
          !find_type(type.name.schema, type.name.name, catalog))
        return nullptr;
      types.push_back(resolve_routine_type(type, catalog).type_id);
    }
    std::erase_if(routines, [&](const RoutinePtr& routine) {
      return routine->list_input_types() != types &&
             (routine->kind != RoutineKind::kProcedure ||
              !std::ranges::equal(routine->parameters, types, {}, &RoutineParameter::type_id));
    });
  }
  if (!name.input_types && name.kind)
    std::erase_if(routines, [&](const RoutinePtr& routine) { return routine->kind != name.kind; });
  if (routines.size() > 1)
    throw_formatted_error(sqlstate::kAmbiguousFunction, "{} name \"{}\" is not unique", kind,
                          name.name.name);
  if (routines.empty()) {
    if (if_exists) return nullptr;
    throw_formatted_error(sqlstate::kUndefinedFunction, "{} {} does not exist{}", kind,
                          name.name.name, name.input_types ? " with these argument types" : "");
  }
  if (name.kind && name.kind != routines[0]->kind)
    throw_formatted_error(sqlstate::kWrongObjectType, "{} is not a {}", name.name.name, kind);
  return routines[0];
}

// Locks the routine that `name` refers to once the lock is granted.
RoutinePtr lock_named_routine(CatalogEditor& editor, const ast::RoutineName& name, LockMode mode,
                              bool if_exists = false) {
  for (ObjectId locked_id = kNoObject;;) {
    RoutinePtr routine = find_named_routine(editor.open_reader(), name, if_exists);
    if (!routine || routine->id == locked_id) return routine;
    if (routine->language == RoutineLanguage::kInternal)
      throw_unsupported("changing a built-in function");
    locked_id = routine->id;
    lock_overloads(editor, *routine);
    lock_routine(editor, locked_id, mode);
  }
}

[[noreturn]] void throw_duplicate_routine(const RoutineDefinition& routine) {
  throw_formatted_error(sqlstate::kDuplicateFunction,
                        "function \"{}\" already exists with same argument types", routine.name);
}

}  // namespace

void create_routine(CatalogEditor& editor, const ast::CreateRoutine& statement) {
  ExecutionContext& context = editor.get_context();
  const ast::RelationName name = editor.qualify_new_name(statement.name);
  RoutineDefinition routine{.schema = name.schema,
                            .name = name.name,
                            .kind = statement.kind,
                            .language = statement.language,
                            .returns_set = statement.returns_set,
                            .body = statement.body};
  for (const ast::ParameterDeclaration& parameter : statement.parameters)
    add_parameter(editor, routine, parameter);
  if (routine.kind == RoutineKind::kAggregate || routine.kind == RoutineKind::kOperator) {
    resolve_implementation(editor, statement, routine);
  } else {
    const ResolvedType result_type = resolve_result_type(editor, routine, statement.result_type);
    routine.result_type = result_type.type_id;
    routine.result_domain_id = result_type.domain_id;
  }
  if (statement.body_form != BodyForm::kString) {
    if (std::ranges::any_of(routine.list_input_types(), is_polymorphic_type))
      throw_invalid_definition(
          "SQL function with unquoted function body cannot have polymorphic arguments");
    routine.body_form = statement.body_form;
    routine.stored_body = define_routine_body(editor, routine, statement.statements);
    format_body_statements(routine,
                           {editor.open_reader(), context});  // Throws 0A000 for some clauses.
  }
  apply_options(context, routine, statement.options);

  RoutinePtr old_routine = lock_overloads(editor, routine);
  if (old_routine && !statement.is_replace) throw_duplicate_routine(routine);
  if (old_routine) old_routine = lock_routine(editor, old_routine->id, LockMode::kForNoKeyUpdate);
  if (old_routine) {
    check_replacement(*old_routine, routine);
    routine.is_executable_by_public = old_routine->is_executable_by_public;
    routine.comment = old_routine->comment;
  }
  routine.id = old_routine ? old_routine->id : editor.get_access().get_writer().allocate_id();
  store_routine(editor, old_routine.get(), &routine);
  if (!old_routine) grant_on_created_routine(editor, routine);
  editor.flush_changes();
  const bool has_body =
      routine.kind == RoutineKind::kFunction || routine.kind == RoutineKind::kProcedure;
  if (has_body && context.session.get_setting("check_function_bodies") != "off")
    context.get_routines().check_body(routine, context);
}

void alter_routine(CatalogEditor& editor, const ast::AlterRoutine& statement) {
  const RoutinePtr old_routine =
      lock_named_routine(editor, statement.name, LockMode::kForNoKeyUpdate);
  RoutineDefinition routine = *old_routine;
  warn_about_new_owners(editor, statement.new_owners);
  apply_options(editor.get_context(), routine, statement.options);
  routine.comment = statement.comment.value_or(routine.comment);
  if (!statement.new_name.name.empty()) routine.name = statement.new_name.name;
  if (!statement.new_name.schema.empty())
    routine.schema = editor.qualify_new_name({statement.new_name.schema, routine.name}).schema;
  if (const RoutinePtr other = lock_overloads(editor, routine); other && other->id != routine.id)
    throw_duplicate_routine(routine);
  store_routine(editor, old_routine.get(), &routine);
}

void drop_routines(CatalogEditor& editor, const ast::DropRoutine& statement) {
  for (const ast::RoutineName& name : statement.names) {
    if (const RoutinePtr routine =
            lock_named_routine(editor, name, LockMode::kForUpdate, statement.if_exists)) {
      drop_routine(editor, *routine, statement.is_cascade);
    } else {
      editor.send_notice(fmt::format("{} {} does not exist, skipping",
                                     name.kind ? get_kind_name(*name.kind) : "routine",
                                     name.name.name));
    }
  }
}

std::vector<ObjectId> list_granted_routines(CatalogEditor& editor, const ast::Grant& statement) {
  std::vector<ObjectId> ids;
  ids.reserve(statement.routines.size());
  const auto get_granted_kind = [](RoutineKind kind) {
    return kind == RoutineKind::kAggregate ? RoutineKind::kFunction : kind;
  };
  for (ast::RoutineName name : statement.routines) {
    const std::optional<RoutineKind> kind = name.kind;
    if (kind == RoutineKind::kFunction) name.kind.reset();
    const RoutinePtr routine = find_named_routine(editor.open_reader(), name, /*if_exists=*/false);
    if (kind && kind != get_granted_kind(routine->kind))
      throw_formatted_error(sqlstate::kWrongObjectType, "{} is not a function", name.name.name);
    if (routine->language != RoutineLanguage::kInternal) {
      ids.push_back(routine->id);
    } else if (statement.is_revoke) {
      throw_unsupported("revoking EXECUTE on a built-in function");
    }
  }
  for (const std::string& schema : statement.container_names) {
    for (const RoutinePtr& routine : editor.open_reader().list_stored_routines()) {
      const RoutineKind kind = get_granted_kind(routine->kind);
      if (routine->schema == schema && statement.routine_kind.value_or(kind) == kind)
        ids.push_back(routine->id);
    }
  }
  return ids;
}

void change_public_execution(CatalogEditor& editor, ObjectId routine_id,
                             const ast::Grant& statement) {
  const RoutinePtr old_routine = lock_routine(editor, routine_id, LockMode::kForNoKeyUpdate);
  if (!old_routine) return;
  RoutineDefinition routine = *old_routine;
  routine.is_executable_by_public = !statement.is_revoke;
  store_routine(editor, old_routine.get(), &routine);
}

}  // namespace holdfast::sql
