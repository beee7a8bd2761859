#include "request/operation_list.h"

#include <utility>

namespace holdfast {
namespace {

// Returns the values that turn `settings` into those that have only `assigned_values` assigned.
sql::OperationSettings find_overrides(const sql::OperationSettings& assigned_values,
                                      const Settings& settings) {
  const Settings earlier_settings{.startup_values = settings.startup_values,
                                  .assigned = {.session_values = assigned_values}};
  sql::OperationSettings overrides;
  for (const SettingMap* values :
       {&assigned_values, &settings.assigned.session_values, &settings.assigned.local_values}) {
    for (const auto& entry : *values) {
      const std::optional<std::string> value = earlier_settings.find_value(entry.first);
      if (value != settings.find_value(entry.first)) overrides[entry.first] = value.value_or("");
    }
  }
  return overrides;
}

void append_operation(std::vector<sql::RemoteOperation>& operations,
                      const sql::RemoteOperation& operation) {
  const auto* batch = std::get_if<sql::RowBatch>(&operation);
  auto* last_batch = operations.empty() ? nullptr : std::get_if<sql::RowBatch>(&operations.back());
  if (batch != nullptr && last_batch != nullptr &&
      batch->nesting_depth == last_batch->nesting_depth && !last_batch->ends_statement &&
      batch->role_id == last_batch->role_id) {
    last_batch->changes += batch->changes;
    last_batch->ends_statement = batch->ends_statement;
  } else {
    operations.push_back(operation);
  }
}

}  // namespace

std::vector<sql::RemoteOperation> select_operations(
    std::span<const sql::DistributionContext::AddressedOperation> operations,
    std::optional<PairIndex> pair, const Settings& settings) {
  std::vector<sql::RemoteOperation> selected;
  // The origin has already run each setval. So a row that fails on this pair must not keep it from
  // running here, and the rows wait until an operation follows that may depend on their order.
  std::vector<sql::RemoteOperation> waiting;
  const auto end_waiting = [&] {
    std::ranges::move(std::exchange(waiting, {}), std::back_inserter(selected));
  };
  const sql::OperationSettings* last_settings = nullptr;
  sql::OperationSettings last_overrides;
  for (const auto& entry : operations) {
    if (entry.pair && entry.pair != pair) continue;
    if (std::holds_alternative<sql::SequenceAssignment>(entry.operation)) {
      selected.push_back(entry.operation);
      continue;
    }
    if (std::exchange(last_settings, entry.settings.get()) != entry.settings.get()) {
      sql::OperationSettings overrides;
      if (entry.settings) overrides = find_overrides(*entry.settings, settings);
      if (std::exchange(last_overrides, overrides) != overrides)
        waiting.emplace_back(sql::SettingOverrides{std::move(overrides)});
    }
    append_operation(waiting, entry.operation);
    if (!std::holds_alternative<sql::RowBatch>(entry.operation) &&
        !std::holds_alternative<sql::ForwardedNotification>(entry.operation))
      end_waiting();
  }
  end_waiting();
  return selected;
}

}  // namespace holdfast
