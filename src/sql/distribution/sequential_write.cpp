#include "sql/distribution/sequential_write.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/fiber.h"
#include "sql/catalog/catalog_encoding.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/catalog_reader.h"
#include "sql/distribution/distribution_context.h"
#include "sql/distribution/initial_reads.h"
#include "sql/functions/routine_calls.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/resolved/tree_walk.h"

namespace holdfast::sql {
namespace {

// In a list of setting names, represents one that is unknown before the execution.
constexpr char kAnySetting[] = "*";

// Returns true if the body names set_config, or has SET or RESET before a name with a period.
bool may_change_custom_setting(const RoutineDefinition& routine) {
  if (!routine.stored_body.empty()) return routine.volatility == Volatility::kVolatile;
  const std::string body = absl::AsciiStrToLower(routine.body);
  if (body.find("set_config") != std::string::npos) return true;
  bool follows_set = false;
  for (const absl::string_view word :
       absl::StrSplit(body, absl::ByAnyChar(" \t\r\n;='\"$"), absl::SkipEmpty())) {
    if (follows_set && word.find_first_of(".%|") != absl::string_view::npos) return true;
    follows_set =
        word == "set" || word == "reset" || (follows_set && (word == "local" || word == "session"));
  }
  return false;
}

bool may_run_routine(const PreparedPlan& plan) {
  const TableDefinition& table = *plan.get_route().written_table;
  return !table.triggers.empty() || !table.referencing_foreign_keys.empty() ||
         table.is_partitioned() ||
         std::ranges::any_of(plan.get_read_set().get_entries(), [](const auto& entry) {
           return get_key_kind(entry.first) == CatalogKeyKind::kRoutine;
         });
}

void add_initial_reads(const Expression& expression, StatementRoute& route) {
  if (expression.volatility == Volatility::kImmutable) return;
  check_stack_depth();
  for (const ExpressionPtr& argument : expression.arguments) add_initial_reads(*argument, route);
  const Function* function = expression.function;
  if (function == nullptr || function->volatility != Volatility::kStable) return;
  if (is_routine_caller(*function)) {
    route.has_initial_routine_call = true;
  } else if (function->name == "current_setting") {
    const Expression& name = *expression.arguments[0];
    require_constant_literals(name);
    if (name.kind == ExpressionKind::kConstant && !name.constant.is_null()) {
      route.initial_setting_names.push_back(
          absl::AsciiStrToLower(std::string(name.constant.get_string())));
    } else {
      route.initial_setting_names.emplace_back(kAnySetting);
    }
  }
}

// Returns the identifiers and keywords of `text`, in lower case.
std::set<std::string> list_words(const std::string& text) {
  std::string words = absl::AsciiStrToLower(text);
  std::ranges::replace_if(
      words, [](unsigned char byte) { return !absl::ascii_isalnum(byte) && byte != '_'; }, ' ');
  return absl::StrSplit(words, ' ', absl::SkipEmpty());
}

// Returns whether `routine` may use a setting that no function call in its text names: in a stored
// body, a utility or dynamic statement, the definition of a relation, or one of `routines`.
bool may_hide_setting_name(const RoutineDefinition& routine, std::span<const RoutinePtr> routines) {
  if (!routine.stored_body.empty()) return true;
  const std::set<std::string> words = list_words(routine.body);
  for (const char* keyword : {"execute", "fetch", "from", "insert", "merge", "move", "reset", "set",
                              "show", "table", "truncate"}) {
    if (words.contains(keyword)) return true;
  }
  return std::ranges::any_of(routines, [&](const RoutinePtr& callee) {
    return callee->id != routine.id && std::ranges::includes(words, list_words(callee->name));
  });
}

// Adds to `names` the first argument of each call of `function_name` that `routine` may make, in
// lower case, or kAnySetting unless that is a string literal in its text.
void add_setting_names(const RoutineDefinition& routine, std::string_view function_name,
                       std::span<const RoutinePtr> routines, std::set<std::string>& names) {
  if (may_hide_setting_name(routine, routines)) names.insert(kAnySetting);
  std::string body = absl::AsciiStrToLower(routine.body);
  std::erase_if(body, [](unsigned char byte) { return absl::ascii_isspace(byte); });
  for (std::size_t offset = body.find(function_name); offset != std::string::npos;
       offset = body.find(function_name, offset)) {
    offset += function_name.size();
    const std::size_t end = body.find('\'', offset + 2);
    const bool is_literal = body.compare(offset, 2, "('") == 0 && end != std::string::npos &&
                            (body[end + 1] == ',' || body[end + 1] == ')');
    names.insert(is_literal ? body.substr(offset + 2, end - offset - 2) : kAnySetting);
  }
}

// Returns whether a write to `table`, or one of its cascades, may fire `routine` as a trigger.
bool may_fire_routine(const TableDefinition& table, const RoutineDefinition& routine) {
  if (routine.result_type != TypeId::kTrigger) return false;
  return !table.referencing_foreign_keys.empty() || table.is_partitioned() ||
         std::ranges::any_of(table.triggers, [&](const TriggerDefinition& trigger) {
           return trigger.routine_id == routine.id;
         });
}

// Returns whether a CHECK constraint of `table`, or a condition of its triggers, calls set_config.
bool calls_set_config(const TableDefinition& table) {
  bool has_call = false;
  const auto check_node = [&](const ResolvedExpression& node, EnclosingQueries /*queries*/) {
    const auto* call = std::get_if<resolved::Call>(&node.node);
    has_call |= call != nullptr && get_function(call->function_id).name == "set_config";
  };
  const auto check_expression = [&](const StoredExpression& expression) {
    if (!expression.bytes.empty()) visit_nodes(*decode_expression(expression), {check_node});
  };
  for (const CheckDefinition& check : table.checks) check_expression(check.expression);
  for (const TriggerDefinition& trigger : table.triggers) check_expression(trigger.condition);
  return has_call;
}

// Like calls_set_config(), also for the partitions and the cascades of a write to `table`.
bool may_call_set_config(const TableDefinition& table, ExecutionContext& context) {
  if (table.referencing_foreign_keys.empty() && !table.is_partitioned())
    return calls_set_config(table);
  return std::ranges::any_of(CatalogReader(context).list_tables(), [&](const TablePtr& other) {
    context.access.check_interrupts();
    return calls_set_config(*other);
  });
}

// Returns whether a routine that `plan` may run may change a setting that the statement reads only
// once.
bool may_change_initial_setting(const PreparedPlan& plan, std::span<const RoutinePtr> routines,
                                ExecutionContext& context) {
  const StatementRoute& route = plan.get_route();
  std::set<std::string> read_names(route.initial_setting_names.begin(),
                                   route.initial_setting_names.end());
  if (read_names.empty() && !route.has_initial_routine_call) return false;
  std::set<std::string> changed_names;
  if (may_call_set_config(*route.written_table, context)) changed_names.insert(kAnySetting);
  for (const auto& [key, value] : plan.get_read_set().get_entries()) {
    if (get_key_kind(key) != CatalogKeyKind::kRoutine || !value) continue;
    const auto routine = decode_catalog_entry<RoutineDefinition>(*value);
    add_setting_names(routine, "set_config", routines, changed_names);
    if (route.has_initial_routine_call && routine.volatility != Volatility::kVolatile)
      add_setting_names(routine, "current_setting", routines, read_names);
  }
  for (const RoutinePtr& routine : routines) {
    context.access.check_interrupts();
    if (may_fire_routine(*route.written_table, *routine) && !changed_names.contains(kAnySetting))
      add_setting_names(*routine, "set_config", routines, changed_names);
  }
  if (read_names.empty() || changed_names.empty()) return false;
  return read_names.contains(kAnySetting) || changed_names.contains(kAnySetting) ||
         std::ranges::any_of(read_names,
                             [&](const std::string& name) { return changed_names.contains(name); });
}

bool may_change_setting_between_rows(const BoundStatement& statement) {
  const auto* update = std::get_if<UpdateNode>(&statement.query->write);
  const auto* deletion = std::get_if<DeleteNode>(&statement.query->write);
  return statement.changes_settings ||
         (update != nullptr && update->write_plan->may_change_rows_early) ||
         (deletion != nullptr && deletion->write_plan->may_change_rows_early);
}

}  // namespace

void find_initial_reads(BoundStatement& statement, StatementRoute& route) {
  if (!may_change_setting_between_rows(statement)) return;
  const auto find_read = [&](ExpressionPtr& value) { add_initial_reads(*value, route); };
  // The assignments and the checks of the written row are evaluated for each row.
  visit_expressions(*statement.query->from, find_read);
  std::ranges::for_each(statement.query->conditions, find_read);
  for (const BoundCtePtr& cte : statement.ctes) visit_expressions(*cte->query, find_read);
  for (const BoundSubquery& subquery : statement.subqueries)
    visit_expressions(*subquery.query, find_read);
}

void choose_write_order(const PreparedPlan& plan, ExecutionContext& context) {
  if (!context.distribution->has_operations() || !may_run_routine(plan)) return;
  // A routine may call any other, and fire any trigger.
  const auto is_setter = [&](const RoutinePtr& routine) {
    context.access.check_interrupts();
    return may_change_custom_setting(*routine);
  };
  const auto routines = CatalogReader(context).list_stored_routines();
  if (std::ranges::none_of(routines, is_setter) ||
      may_change_initial_setting(plan, routines, context))
    return;
  context.distribution->on_rows_written = [](ExecutionContext& statement_context) {
    statement_context.distribution->add_operation(SettingOverrides{}, statement_context);
  };
}

bool is_sequential_write(std::span<const RemoteOperation> operations) {
  const auto* overrides =
      operations.empty() ? nullptr : std::get_if<SettingOverrides>(operations.data());
  return overrides != nullptr && overrides->values.empty();
}

void OverrideApplier::apply_overrides(const SettingOverrides& overrides) {
  for (const auto& [name, replacement] : std::exchange(replacements_, {}))
    session_.exchange_local_setting(name, replacement.previous_local_value);
  for (const auto& [name, value] : overrides.values) {
    replacements_[name] = {value, session_.get_setting(name),
                           session_.exchange_local_setting(name, value)};
  }
}

void OverrideApplier::finish_row_phase(ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  distribution.add_operation(distribution.get_own_pair(), SettingOverrides{});
  std::erase_if(replacements_, [&](const auto& entry) {
    const auto& [name, replacement] = entry;
    if (name.find('.') == std::string::npos) return false;
    if (session_.get_setting(name) != replacement.value) conflicting_names_.insert(name);
    session_.exchange_local_setting(name, replacement.previous_local_value);
    // The row phase may have assigned a value to the session.
    if (session_.get_setting(name) != replacement.previous_value)
      context.set_setting(name, replacement.previous_value, /*is_local=*/false);
    return true;
  });
  if (!conflicting_names_.empty()) distribution.read_setting_names = &read_names_;
}

void OverrideApplier::check_after_trigger_reads() const {
  for (const std::string& name : conflicting_names_) {
    if (!read_names_.contains(name)) continue;
    throw_not_distributable(
        "changing a setting both before and after the rows of a write without a shard key",
        "Name the key, or change \"" + name + "\" only in BEFORE or only in AFTER triggers.");
  }
}

}  // namespace holdfast::sql
