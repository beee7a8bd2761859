#include "routines/routine_runtime.h"

#include <algorithm>

#include "common/scoped_assignment.h"
#include "routines/interpreter.h"
#include "routines/program_parser.h"
#include "sql/binder/domain_lowering.h"
#include "sql/binder/expression_builder.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/event_triggers.h"
#include "sql/catalog/routines.h"
#include "sql/catalog/standard_functions.h"
#include "sql/distribution/setting_reads.h"
#include "sql/executor/evaluator.h"
#include "sql/functions/routine_calls.h"
#include "sql/resolved/deparser.h"
#include "sql/resolved/row_types.h"
#include "sql/types/value_errors.h"

namespace holdfast::routines {
namespace {

constexpr std::size_t kMaxCompilationCount = 8;  // Of one routine for one table.

// Covers syntax trees, and the parts of plans that grow with the text.
std::size_t estimate_size(std::string_view text) {
  return (std::size_t{16} << 10) + 128 * text.size();
}

// Applies the SET clauses of a routine during its lifetime.
class SettingScope {
 public:
  SettingScope(const sql::RoutineDefinition& routine, const sql::ExecutionContext& context)
      : context_(context) {
    for (const auto& [name, value] : routine.settings) {
      replaced_values_.emplace_back(name, context.session.exchange_local_setting(name, value));
      if (sql::record_setting_assignment(name, context)) recorded_names_.push_back(name);
    }
  }
  SettingScope(const SettingScope&) = delete;
  SettingScope& operator=(const SettingScope&) = delete;
  ~SettingScope() {
    for (auto& [name, value] : replaced_values_)
      context_.session.exchange_local_setting(name, value);
    for (const std::string& name : recorded_names_) sql::forget_setting_assignment(name, context_);
  }

 private:
  const sql::ExecutionContext& context_;
  std::vector<std::string> recorded_names_;
  std::vector<std::pair<std::string, std::optional<std::string>>> replaced_values_;
};

// Lets a restart tell the locks of a statement's routines from those of earlier statements.
void start_lock_group(const sql::RoutineDefinition& routine, ExecutionContext& context) {
  if (routine.volatility != sql::Volatility::kVolatile) return;
  context.access.get_locks().start_routine_group(
      [&] { return context.session.start_lock_group(); });
}

// The names of a body mean what they meant for the statements of `context`, unless its definition,
// which `definition_read_set` covers, is newer than their snapshot.
ReadMode choose_name_mode(const sql::CatalogReadSet& definition_read_set,
                          const ExecutionContext& context) {
  const ReadMode mode = sql::get_catalog_read_mode(context.concurrency_mode);
  return definition_read_set.is_current(context.access, mode) ? mode : ReadMode::kLatest;
}

// Returns whether the session of `caller` has the temporary objects that `routine` has found.
bool matches_session(const CompiledRoutine& routine, const ExecutionContext& caller) {
  ExecutionContext context = caller.make_nested_context();
  context.search_path = routine.search_path;
  if (routine.definer) context.role_id = routine.definer->id;
  return routine.read_set.matches_session(context);
}

// Looks up the types of the variables with the role and the search path of the body.
CompiledPtr compile_as_callee(sql::RoutinePtr definition, const CallSignature& signature,
                              ExecutionContext& caller,
                              sql::CatalogReadSet definition_read_set = {}) {
  ExecutionContext context = caller.make_nested_context();
  const auto setting = std::ranges::find(definition->settings, "search_path",
                                         &std::pair<std::string, std::string>::first);
  const bool has_own_path = setting != definition->settings.end();
  const std::string search_path(has_own_path ? setting->second : caller.session.get_search_path());
  context.search_path = search_path;
  std::optional<sql::RoleDefinition> definer;
  if (definition->is_security_definer) {
    sql::CatalogReader roles(context, ReadMode::kLatest);
    definer = context.authorizer.get_schema_owner(roles);
    definition_read_set.merge_entries(roles.get_read_set());
    context.role_id = definer->id;
    context.user_name = definer->name;
  }
  const ReadMode mode = choose_name_mode(definition_read_set, context);
  sql::CatalogReader catalog(context, mode);
  // A stored body runs as its text, with the present names, qualified.
  ExecutionContext naming_context = context.make_nested_context();
  naming_context.search_path = {};
  sql::CatalogReader names(naming_context, mode);
  if (definition->body_form != sql::BodyForm::kString) {
    const auto printed = std::make_shared<sql::RoutineDefinition>(*definition);
    printed->body = sql::format_body_statements(
        *definition,
        {.catalog = names, .execution = naming_context, .resolving_catalog = &catalog});
    definition = printed;
  }
  CompiledPtr routine = compile_routine(definition, signature, catalog, context);
  routine->read_set.merge_entries(names.get_read_set());
  routine->definition_read_set = std::move(definition_read_set);
  routine->search_path = search_path;
  routine->definer = std::move(definer);
  routine->caller_role_id = caller.role_id;
  routine->caller_search_path = caller.session.get_search_path();
  return routine;
}

}  // namespace

CompiledPtr RoutineRuntime::get_compiled_routine(sql::ObjectId routine_id,
                                                 const CallSignature& signature,
                                                 ExecutionContext& context) {
  auto& cache = get_cache(context).routines;
  const std::array ids = {routine_id, signature.trigger_table_id};
  const std::string_view key(reinterpret_cast<const char*>(ids.data()), sizeof(ids));
  const auto is_match = [&](const CompiledPtr& routine) {
    return routine->caller_role_id == context.role_id &&
           routine->collation == signature.collation &&
           routine->caller_search_path == context.session.get_search_path() &&
           std::ranges::equal(routine->argument_types, signature.argument_types) &&
           matches_session(*routine, context);
  };
  if (const std::vector<CompiledPtr>* routines = cache.find_value(key)) {
    const auto match = std::ranges::find_if(*routines, is_match);
    CompiledPtr routine = match != routines->end() ? *match : nullptr;
    if (routine && routine->definition_read_set.is_current(context.access, ReadMode::kLatest) &&
        routine->read_set.is_current(context.access,
                                     choose_name_mode(routine->definition_read_set, context)))
      return routine;
  }
  // As in PostgreSQL, a call runs the latest definition under any snapshot.
  sql::CatalogReader catalog(context.access, ReadMode::kLatest);
  const sql::RoutinePtr definition = catalog.find_stored_routine(routine_id);
  if (!definition)
    sql::throw_formatted_error(sqlstate::kUndefinedFunction, "function with OID {} does not exist",
                               to_integer(routine_id));
  std::vector<CompiledPtr> routines = {
      compile_as_callee(definition, signature, context, catalog.get_read_set())};
  if (const std::vector<CompiledPtr>* others = cache.find_value(key))
    std::ranges::remove_copy_if(*others, std::back_inserter(routines), is_match);
  routines.resize(std::min(routines.size(), kMaxCompilationCount));
  cache.insert_value(key, routines,
                     std::min(routines.size() * estimate_size(definition->body), kCacheCapacity));
  return routines[0];
}

Value RoutineRuntime::call_routine(sql::ObjectId routine_id, sql::Arguments arguments,
                                   std::span<const TypeId> argument_types, sql::Collation collation,
                                   ExecutionContext& context) {
  const CompiledPtr routine =
      get_compiled_routine(routine_id, {argument_types, collation}, context);
  const sql::RoutineDefinition& definition = *routine->definition;
  if (!definition.is_executable_by_public &&
      !sql::has_any_privilege(context, routine_id, sql::kExecutePrivilege)) {
    sql::throw_formatted_error(sqlstate::kInsufficientPrivilege, "permission denied for {} {}",
                               sql::get_kind_name(definition.kind), definition.name);
  }
  if (definition.is_strict && std::ranges::any_of(arguments, &Value::is_null)) return {};
  start_lock_group(definition, context);
  const SettingScope settings(definition, context);
  Interpreter interpreter(*this, routine, context);
  interpreter.set_arguments(arguments);
  return interpreter.run_program();
}

Value RoutineRuntime::call_trigger(const sql::TriggerCall& call, ExecutionContext& context) {
  using enum TriggerVariable;
  const sql::TriggerDefinition& trigger = call.trigger;
  if (to_integer(trigger.routine_id) >= sql::kFirstBuiltinId) {
    const ScopedAssignment enter_trigger(context.trigger, &call);
    return sql::call_any_routine(trigger.routine_id, {}, {.execution = &context});
  }
  const CompiledPtr routine =
      get_compiled_routine(trigger.routine_id, {.trigger_table_id = call.table.id}, context);
  start_lock_group(*routine->definition, context);
  const SettingScope settings(*routine->definition, context);
  Interpreter interpreter(*this, routine, context);
  interpreter.get_context().trigger = &call;
  interpreter.set_variable(kNew, call.new_row);
  interpreter.set_variable(kOld, call.old_row);
  interpreter.set_variable(kName, Value::from_string(trigger.name));
  interpreter.set_variable(kTiming, Value::from_string(sql::get_timing_name(trigger.timing)));
  interpreter.set_variable(kLevel, Value::from_string(trigger.is_row_level ? "ROW" : "STATEMENT"));
  interpreter.set_variable(kOperation, Value::from_string(sql::get_event_name(call.event)));
  interpreter.set_variable(kRelationId, Value::from_integer(to_integer(call.table.id)));
  interpreter.set_variable(kTableName, Value::from_string(call.table.name));
  interpreter.set_variable(kSchemaName, Value::from_string(call.table.schema));
  interpreter.set_variable(kArgumentCount, Value::from_integer(std::ssize(trigger.arguments)));
  std::vector<Value> arguments;
  std::ranges::transform(trigger.arguments, std::back_inserter(arguments), Value::from_string);
  if (!arguments.empty())
    interpreter.set_variable(kArguments,
                             Value::from_array(std::move(arguments), /*is_zero_based=*/true));
  return interpreter.run_program();
}

void RoutineRuntime::call_event_trigger(sql::ObjectId routine_id, ExecutionContext& context) {
  const CompiledPtr routine = get_compiled_routine(routine_id, {}, context);
  const SettingScope settings(*routine->definition, context);
  Interpreter interpreter(*this, routine, context);
  interpreter.set_variable(TriggerVariable::kEvent,
                           Value::from_string(context.event_trigger->event));
  interpreter.set_variable(TriggerVariable::kCommandTag,
                           Value::from_string(context.event_trigger->command_tag));
  interpreter.run_program();
}

void RoutineRuntime::run_block(std::string_view body, ExecutionContext& context) {
  const auto definition = std::make_shared<const sql::RoutineDefinition>(
      sql::RoutineDefinition{.name = "inline_code_block",
                             .kind = sql::RoutineKind::kProcedure,
                             .language = sql::RoutineLanguage::kPlpgsql,
                             .result_type = TypeId::kVoid,
                             .body = std::string(body)});
  start_lock_group(*definition, context);
  Interpreter(*this, compile_as_callee(definition, {}, context), context).run_program();
}

Value RoutineRuntime::resume_call(std::string_view suspended_call,
                                  sql::LoopRowsFinder find_loop_rows, ExecutionContext& context) {
  const ScopedAssignment allow_end(context.can_end_transaction, true);
  SuspendedCall call = decode_suspended_call(suspended_call, find_loop_rows, context);
  start_lock_group(*call.definition, context);
  return Interpreter(*this,
                     compile_as_callee(call.definition,
                                       {.argument_types = call.argument_types,
                                        .variable_types = call.variable_types},
                                       context),
                     context)
      .resume_program(std::move(call.frame), call.callee, find_loop_rows);
}

void RoutineRuntime::check_body(const sql::RoutineDefinition& routine, ExecutionContext& context) {
  const std::vector<TypeId> argument_types = routine.list_input_types();
  if (std::ranges::any_of(argument_types, sql::is_polymorphic_type)) {
    parse_program(routine, [&] { context.access.check_interrupts(); });
    return;
  }
  const SettingScope settings(routine, context);
  const CompiledPtr compiled = compile_as_callee(
      std::make_shared<const sql::RoutineDefinition>(routine), {argument_types}, context);
  if (routine.language == sql::RoutineLanguage::kSql)
    Interpreter(*this, compiled, context).check_sql_body();
}

void RoutineRuntime::check_domain_value(sql::ObjectId domain_id, const Value& value,
                                        const ExecutionContext& caller) {
  ExecutionContext context = caller.make_nested_context();
  auto& cache = get_cache(context).domain_checks;
  const std::string key = encode_value(domain_id);
  const auto* cached_check = cache.find_value(key);
  std::shared_ptr<const DomainCheck> check = cached_check != nullptr ? *cached_check : nullptr;
  if (!check || !check->read_set.is_current(context.access,
                                            sql::get_catalog_read_mode(context.concurrency_mode))) {
    sql::CatalogReader catalog(context);
    const sql::BindingContext binding{sql::get_function_registry(), catalog, context};
    sql::BinderState state{.context = binding};
    const TypeId type = sql::get_relation_definition(domain_id, catalog)->columns[0].type_id;
    const sql::ExpressionPtr expression = sql::bind_domain_checks(
        state, domain_id, sql::make_slot(state.statement.allocate_slot(), type));
    check = std::make_shared<const DomainCheck>(
        DomainCheck{expression, state.statement.slots.size(), catalog.get_read_set()});
    cache.insert_value(key, check,
                       estimate_size({}) + expression->node_count * sizeof(sql::Expression));
  }
  sql::StatementRuntime runtime(context);
  sql::Evaluator evaluator(runtime, check->slot_count);
  evaluator.load_table_row({&value, 1});
  evaluator.evaluate_expression(*check->expression);
}

std::shared_ptr<void> RoutineRuntime::charge_plan(const sql::StatementPlan& plan,
                                                  const ExecutionContext& context) {
  constexpr std::size_t kMaxPlanSize = 3 * kCacheCapacity;
  ThreadCache& cache = get_cache(context);
  if (*cache.plan_size > kMaxPlanSize) cache.dynamic_statements = ThreadCache().dynamic_statements;
  if (*cache.plan_size > kMaxPlanSize) cache.routines = ThreadCache().routines;
  const std::size_t size = 6144 * plan.table_locks.size() + 512 * std::size_t{plan.slot_count};
  *cache.plan_size += size;
  return {nullptr, [total_size = cache.plan_size, size](void*) { *total_size -= size; }};
}

RoutineRuntime::StatementList RoutineRuntime::get_dynamic_statements(
    std::string_view text, const ExecutionContext& context) {
  auto& cache = get_cache(context).dynamic_statements;
  if (const StatementList* statements = cache.find_value(text)) return *statements;
  const auto statements = std::make_shared<std::vector<EmbeddedStatement>>();
  for (const EmbeddedSql& statement : parse_embedded_sql(text, 0))
    statements->emplace_back(statement);
  if (text.size() <= sql::kMaxCachedTextSize)
    cache.insert_value(text, statements, estimate_size(text));
  return statements;
}

}  // namespace holdfast::routines
