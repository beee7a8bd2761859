#include "sql/distribution/sequential_write.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/fiber.h"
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

bool may_read_custom_setting(const Expression& expression) {
  if (expression.volatility == Volatility::kImmutable) return false;
  check_stack_depth();
  const Function* function = expression.function;
  return (function != nullptr && function->volatility != Volatility::kImmutable &&
          (is_routine_caller(*function) || function->name == "current_setting")) ||
         std::ranges::any_of(expression.arguments, [](const ExpressionPtr& argument) {
           return may_read_custom_setting(*argument);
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

bool may_keep_initial_setting(BoundStatement& statement) {
  if (!may_change_setting_between_rows(statement)) return false;
  bool has_read = false;
  const auto find_read = [&](ExpressionPtr& value) { has_read |= may_read_custom_setting(*value); };
  // The assignments and the checks of the written row are evaluated for each row.
  visit_expressions(*statement.query->from, find_read);
  std::ranges::for_each(statement.query->conditions, find_read);
  for (const BoundCtePtr& cte : statement.ctes) visit_expressions(*cte->query, find_read);
  for (const BoundSubquery& subquery : statement.subqueries)
    visit_expressions(*subquery.query, find_read);
  return has_read;
}

void choose_write_order(const PreparedPlan& plan, ExecutionContext& context) {
  if (!context.distribution->has_operations() || plan.get_route().needs_initial_settings ||
      !may_run_routine(plan))
    return;
  // A routine may call any other, and fire any trigger.
  const auto is_setter = [&](const RoutinePtr& routine) {
    context.access.check_interrupts();
    return may_change_custom_setting(*routine);
  };
  if (std::ranges::none_of(CatalogReader(context).list_stored_routines(), is_setter)) return;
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
