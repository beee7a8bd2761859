#include "sql/distribution/sequential_write.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/catalog_reader.h"
#include "sql/distribution/distribution_context.h"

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

}  // namespace

void choose_write_order(const PreparedPlan& plan, ExecutionContext& context) {
  if (!context.distribution->has_operations() || !may_run_routine(plan)) return;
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
    if (session_.get_setting(name) != replacement.value) {
      throw_not_distributable(
          "changing a setting both before and after the rows of a write without a shard key",
          "Name the key, or change \"" + name + "\" only in BEFORE or only in AFTER triggers.");
    }
    session_.exchange_local_setting(name, replacement.previous_local_value);
    // The row phase may have assigned the override's value to the session.
    if (session_.get_setting(name) != replacement.previous_value)
      context.set_setting(name, replacement.previous_value, /*is_local=*/false);
    return true;
  });
}

}  // namespace holdfast::sql
