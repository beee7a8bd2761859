#include "sql/distribution/sequential_write.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/fiber.h"
#include "sql/catalog/catalog_encoding.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/catalog_reader.h"
#include "sql/distribution/distribution_context.h"
#include "sql/functions/routine_calls.h"

namespace holdfast::sql {
namespace {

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
    }
  }
}

// Returns the words of the body that have a period, in lower case.
std::set<std::string> list_custom_names(const RoutineDefinition& routine) {
  std::set<std::string> names;
  for (const absl::string_view word :
       absl::StrSplit(routine.body, absl::ByAnyChar(" \t\r\n;=,()'\"$"), absl::SkipEmpty())) {
    if (word.find('.') != absl::string_view::npos) names.insert(absl::AsciiStrToLower(word));
  }
  return names;
}

// Returns whether a routine that `plan` may run both changes settings and has the name of one that
// the statement reads only once.
bool may_change_initial_setting(const PreparedPlan& plan, std::span<const RoutinePtr> routines,
                                ExecutionContext& context) {
  const StatementRoute& route = plan.get_route();
  std::set<std::string> names(route.initial_setting_names.begin(),
                              route.initial_setting_names.end());
  if (names.empty() && !route.has_initial_routine_call) return false;
  std::set<ObjectId> called_ids;
  for (const auto& [key, value] : plan.get_read_set().get_entries()) {
    if (get_key_kind(key) != CatalogKeyKind::kRoutine || !value) continue;
    const auto routine = decode_catalog_entry<RoutineDefinition>(*value);
    if (routine.volatility == Volatility::kVolatile) {
      called_ids.insert(routine.id);
    } else if (route.has_initial_routine_call) {
      names.merge(list_custom_names(routine));
    }
  }
  const auto is_read = [&](const std::string& name) { return names.contains(name); };
  return std::ranges::any_of(routines, [&](const RoutinePtr& setter) {
    context.access.check_interrupts();
    const auto is_caller = [&](const RoutinePtr& caller) {
      return caller != setter &&
             absl::AsciiStrToLower(caller->body).find(absl::AsciiStrToLower(setter->name)) !=
                 std::string::npos;
    };
    return may_change_custom_setting(*setter) &&
           std::ranges::any_of(list_custom_names(*setter), is_read) &&
           (setter->result_type == TypeId::kTrigger || called_ids.contains(setter->id) ||
            std::ranges::any_of(routines, is_caller));
  });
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
