#include "request/sequential_calls.h"

#include <algorithm>
#include <set>

#include "request/branch_coordinator.h"
#include "request/operation_list.h"

namespace holdfast {
namespace {

using AddressedOperation = sql::DistributionContext::AddressedOperation;

// No encoded RemoteOperation starts with it.
constexpr std::string_view kContinuationPrefix = "\xff\xff";

template <typename Operation>
bool has_type(const AddressedOperation& entry) {
  return std::holds_alternative<Operation>(entry.operation);
}

sql::OperationSettings get_assigned_values(const Session& session) {
  const AssignedSettings& assigned = session.settings->assigned;
  sql::OperationSettings values = assigned.local_values;
  values.insert(assigned.session_values.begin(), assigned.session_values.end());
  return values;
}

void replace_custom_values(sql::OperationSettings& values, const sql::OperationSettings& source) {
  const auto is_custom = [](const auto& entry) {
    return entry.first.find('.') != std::string::npos;
  };
  std::erase_if(values, is_custom);
  std::ranges::copy_if(source, std::inserter(values, values.end()), is_custom);
}

}  // namespace

std::optional<SequentialCalls> find_sequential_calls(const Session& session) {
  const std::string_view continuation = session.routing->continuation;
  if (!continuation.starts_with(kContinuationPrefix)) return std::nullopt;
  return decode_value<SequentialCalls>(continuation.substr(kContinuationPrefix.size()));
}

void send_step_operations(SessionEnvironment& environment, Session& session) {
  std::vector<AddressedOperation> operations = session.distribution->take_operations();
  const auto marker = std::ranges::find_if(operations, has_type<sql::SettingOverrides>);
  if (marker == operations.end())
    return BranchCoordinator(environment, session).send_operations(operations);

  const auto get_settings = [&](const AddressedOperation& entry) {
    return entry.settings ? *entry.settings : get_assigned_values(session);
  };
  SequentialCalls calls{.row_phase_settings = get_settings(operations.front())};
  replace_custom_values(calls.row_phase_settings, get_settings(*marker));
  std::erase_if(operations, has_type<sql::SettingOverrides>);
  const std::vector<PairIndex> other_pairs = session.distribution->list_other_pairs();
  // A setval must reach every pair, even if the statement fails on the first.
  const auto needs_parallel_calls = [&](const AddressedOperation& entry) {
    return has_type<sql::SequenceAssignment>(entry) ||
           (entry.pair && std::ranges::count(other_pairs, *entry.pair) == 0);
  };
  if (other_pairs.empty() || !has_type<sql::RepeatedStatement>(operations.at(0)) ||
      std::ranges::any_of(operations, needs_parallel_calls))
    return BranchCoordinator(environment, session).send_operations(operations);

  calls.statement = std::get<sql::RepeatedStatement>(operations.front().operation);
  calls.uncalled_pairs.assign(other_pairs.rbegin(), other_pairs.rend());
  std::set<std::optional<PairIndex>> addresses{std::nullopt};
  for (const AddressedOperation& entry : operations) addresses.insert(entry.pair);
  for (const std::optional<PairIndex> address : addresses) {
    calls.later_operations[address] =
        select_operations(std::span(operations).subspan(1), address, *session.settings);
  }
  call_next_pair(std::move(calls), environment, session);
}

void record_sequential_answers(SequentialCalls& calls, std::span<const std::string_view> answers,
                               const Session& session) {
  sql::OperationSettings row_phase_settings = get_assigned_values(session);
  for (const std::string_view answer : answers) {
    auto result = decode_value<sql::OperationResult>(answer);
    result.session_changes.clear();
    std::erase_if(result.returned_operations, [&](const sql::RemoteOperation& operation) {
      const auto* overrides = std::get_if<sql::SettingOverrides>(&operation);
      if (overrides != nullptr) row_phase_settings = overrides->values;
      return overrides != nullptr;
    });
    calls.answers.push_back(encode_value(result));
  }
  replace_custom_values(calls.row_phase_settings, row_phase_settings);
}

void call_next_pair(SequentialCalls calls, SessionEnvironment& environment, Session& session) {
  const PairIndex pair = calls.uncalled_pairs.back();
  calls.uncalled_pairs.pop_back();
  std::vector<AddressedOperation> operations{
      {pair, sql::SettingOverrides{}},
      {pair, calls.statement,
       std::make_shared<const sql::OperationSettings>(calls.row_phase_settings)}};
  const auto own_entry = calls.later_operations.extract(pair);
  for (const sql::RemoteOperation& operation :
       own_entry ? own_entry.mapped() : calls.later_operations.at(std::nullopt))
    operations.push_back({pair, operation});
  std::string continuation(kContinuationPrefix);
  append_encoded(continuation, calls);
  sql::check_transfer_size(continuation.size());
  BranchCoordinator(environment, session).send_operations(operations);
  session.routing.edit().continuation = std::move(continuation);
}

}  // namespace holdfast
