#include "sql/distribution/object_ids.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/digest.h"
#include "sql/distribution/distribution_context.h"
#include "txn/distribution_counters.h"

namespace holdfast::sql {
namespace {

VersionStore& get_versions(DataAccess& access) {
  access.assert_write_thread();
  return access.get_manager().versions;
}

// Each recovery changes the history or adds a range of lost transaction ids.
std::int64_t compute_id_epoch(const VersionStore& versions) {
  const TransactionIdTable::State& state = versions.get_transaction_ids().get_state();
  Digest digest;
  digest.add_values(state.history_id,
                    state.first_lost_ids.empty() ? TransactionId{} : state.first_lost_ids.back());
  return static_cast<std::int64_t>(digest.get_hash());
}

// Returns a bound of the ids that the first pair has chosen and this pair has.
std::int64_t get_id_end(const VersionStore& versions) {
  const TreeId next_id = versions.get_next_object_id();
  return std::max<std::int64_t>(versions.get_counter(kIdEndCounter).value_or(0),
                                to_integer(next_id < kFirstLocalId ? next_id : kFirstUserTree));
}

}  // namespace

std::int64_t require_id_epoch(ExecutionContext& context) {
  const VersionStore& versions = get_versions(context.access);
  const std::int64_t epoch = compute_id_epoch(versions);
  if (versions.get_counter(kIdEpochCounter) != epoch)
    context.distribution->require_operation(ObjectIdRead{}, ObjectIdAdvance{}, context);
  return epoch;
}

void admit_object_ids(const DdlChoices& choices, ExecutionContext& context) {
  if (choices.object_ids.empty()) return;
  VersionStore& versions = get_versions(context.access);
  const std::int64_t end = get_id_end(versions);
  const std::int64_t floor = versions.get_counter(kIdEpochCounter) == choices.id_epoch
                                 ? versions.get_counter(kIdFloorCounter).value_or(0)
                                 : end;
  const auto [min_id, max_id] = std::ranges::minmax(choices.object_ids);
  if (to_integer(min_id) < floor) {
    throw SqlException(
        {.sqlstate = sqlstate::kSerializationFailure,
         .message =
             fmt::format("object id {} may be in use on pair {} of the database",
                         to_integer(min_id), to_integer(context.distribution->get_own_pair()) + 1),
         .detail = "DDL from before and after a restart of the first pair has overlapped.",
         .hint = "Retry the transaction."});
  }
  versions.set_counter(kIdEpochCounter, choices.id_epoch);
  versions.set_counter(kIdFloorCounter, floor);
  versions.set_counter(kIdEndCounter, std::max(end, std::int64_t{to_integer(max_id)} + 1));
}

void skip_object_ids(TreeId next_id, DataAccess& access) {
  VersionStore& versions = get_versions(access);
  if (next_id > versions.get_next_object_id())
    versions.allocate_id(WriteId{}, get_predecessor(next_id));
}

void add_id_state(CopiedEntries& copied, DataAccess& access) {
  const VersionStore& versions = get_versions(access);
  copied.next_object_id = versions.get_next_object_id();
  copied.counters[kIdEndCounter] = get_id_end(versions);
}

void run_operation(const ObjectIdRead& /*read*/, ExecutionContext& context) {
  const auto next_id = static_cast<TreeId>(get_id_end(get_versions(context.access)));
  context.distribution->add_operation(kFirstPair, ObjectIdAdvance{next_id});
}

void run_operation(const ObjectIdAdvance& advance, ExecutionContext& context) {
  if (advance.next_id) return skip_object_ids(*advance.next_id, context.access);
  VersionStore& versions = get_versions(context.access);
  versions.set_counter(kIdEpochCounter, compute_id_epoch(versions));
}

}  // namespace holdfast::sql
