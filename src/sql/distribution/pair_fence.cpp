#include "sql/distribution/pair_fence.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/digest.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/distribution/distribution_context.h"
#include "txn/distribution_counters.h"

namespace holdfast::sql {
namespace {

constexpr Duration kVerificationTimeout = std::chrono::seconds(10);
constexpr Duration kPollInterval = std::chrono::milliseconds(10);

// The field order of both is part of the data format.
struct StoredDifferences {
  std::int64_t history_count = 0;  // Of kAbandonedHistoryCounter. With another, it is outdated.
  std::string detail;
  std::string hint;
  Trailing<std::vector<std::string>> loss_names;
};

struct AcceptedLosses {
  std::int64_t history_count = 0;
  std::vector<std::string> names;
};

std::string make_acceptance_key() {
  return make_catalog_key(CatalogKeyKind::kMembership, "accepted losses");
}

std::string make_differences_key() {
  return make_catalog_key(CatalogKeyKind::kMembership, "differences");
}

std::int64_t get_history_count(DataAccess& access) {
  return access.get_reader().get_counter(kAbandonedHistoryCounter).value_or(0);
}

// Returns nothing for an entry of an earlier history.
template <typename Value>
std::optional<Value> read_current_entry(const std::string& key, DataAccess& access) {
  const std::optional<Entry> entry =
      access.get_reader().read_entry(kCatalogTree, key, ReadMode::kLatest);
  if (!entry) return std::nullopt;
  auto value = decode_value<Value>(entry->value);
  if (value.history_count != get_history_count(access)) return std::nullopt;
  return value;
}

std::optional<StoredDifferences> read_differences(DataAccess& access) {
  return read_current_entry<StoredDifferences>(make_differences_key(), access);
}

std::set<std::string> read_accepted_losses(DataAccess& access) {
  const auto losses = read_current_entry<AcceptedLosses>(make_acceptance_key(), access);
  if (!losses) return {};
  return {losses->names.begin(), losses->names.end()};
}

// The receiver of a query finds its tables by name, and through views.
std::uint64_t hash_layout(const TableDefinition& table) {
  Digest digest;
  digest.add_values(table.schema, table.name, table.view_query.bytes, table.shard_column);
  for (const ColumnDefinition& column : table.columns)
    digest.add_values(column.name, column.type_id, column.is_dropped);
  if (const IndexDefinition* primary_key = table.find_primary_key()) {
    for (const IndexKey& key : primary_key->keys) digest.add_values(key.column_number);
  }
  return digest.get_hash();
}

}  // namespace

bool is_comparison_disabled(const ExecutionContext& context) {
  return context.session.get_setting(kComparisonSetting) == "off" && is_administrator(context);
}

std::optional<std::uint64_t> hash_unverified_layout(const TableDefinition& table,
                                                    const ExecutionContext& context) {
  return is_comparison_disabled(context) ? std::optional(hash_layout(table)) : std::nullopt;
}

void check_layout(const TableDefinition& table, std::optional<std::uint64_t> sender_hash) {
  if (!sender_hash || *sender_hash == hash_layout(table)) return;
  throw SqlException(
      {.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
       .message = fmt::format(
           "table \"{}\" has different columns, keys or names on the pairs of the database",
           table.name),
       .hint = "Connect to each pair by its name to save its rows, and then drop the table."});
}

bool is_pair_verified(DataAccess& access) {
  return access.run_on_write_thread(
      [&]() HOLDFAST_ON_WRITE_THREAD { return is_pair_verified(access.get_manager().versions); });
}

bool is_pair_verified(const VersionStore& versions) {
  // An earlier release has no such counter, and has served since its promotions.
  const std::optional<std::int64_t> count = versions.get_counter(kVerifiedHistoryCounter);
  return !count || count == versions.get_counter(kAbandonedHistoryCounter).value_or(0);
}

bool was_pair_verified(const VersionStore& versions) {
  const std::optional<std::int64_t> count = versions.get_counter(kVerifiedHistoryCounter);
  return !count || *count + 1 >= versions.get_counter(kAbandonedHistoryCounter).value_or(0);
}

void note_history_before_recovery(VersionStore& versions, HistoryId history_id) {
  if (!versions.get_transaction_ids().abandons_history({history_id}) ||
      versions.get_counter(kVerifiedHistoryCounter))
    return;
  versions.set_counter(kVerifiedHistoryCounter,
                       versions.get_counter(kAbandonedHistoryCounter).value_or(0));
}

void require_verified_pair(const ExecutionContext& context) {
  DataAccess& access = context.access;
  access.abandon_write_list();
  std::optional<StoredDifferences> differences;
  for (Duration wait_time{}; !differences; wait_time += kPollInterval) {
    if (is_pair_verified(access)) return;
    differences = read_differences(access);
    if (!differences && wait_time >= kVerificationTimeout) {
      differences = {
          .detail = std::string(kUnfinishedComparisonDetail),
          .hint = "Check the status of the other pairs, and end their transactions in doubt."};
    }
    if (!differences) access.sleep_for(kPollInterval);
  }
  throw SqlException(
      {.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
       .message = fmt::format("pair {} of the database may have lost changes that the others keep",
                              to_integer(context.distribution->get_own_pair()) + 1),
       .detail = std::move(differences->detail),
       .hint = std::move(differences->hint)});
}

bool has_skipped_lost_values(DataAccess& access) {
  return access.get_reader().get_counter(kSkippedHistoryCounter) == get_history_count(access);
}

bool are_losses_accepted(const std::set<std::string>& loss_names, DataAccess& access) {
  return std::ranges::includes(read_accepted_losses(access), loss_names);
}

std::vector<std::string> list_reported_losses(DataAccess& access) {
  const std::optional<Entry> entry =
      access.get_reader().read_entry(kCatalogTree, make_differences_key(), ReadMode::kLatest);
  if (!entry) return {};
  auto differences = decode_value<StoredDifferences>(entry->value);
  // A further promotion or restore does not end a loss.
  if (differences.history_count <= access.get_reader().get_counter(kVerifiedHistoryCounter))
    return {};
  return std::move(differences.loss_names.value);
}

bool is_loss_reported(std::string_view loss_name, DataAccess& access) {
  return std::ranges::count(list_reported_losses(access), loss_name) > 0;
}

void mark_lost_values_skipped(DataAccess& access) {
  access.assert_write_thread();
  access.get_manager().versions.set_counter(kSkippedHistoryCounter, get_history_count(access));
}

void mark_pair_verified(DataAccess& access) {
  access.assert_write_thread();
  VersionStore& versions = access.get_manager().versions;
  // The pair may have lost the commit that donated this share.
  if (!is_pair_verified(versions) && versions.get_counter(kOfferedShareCounter))
    versions.set_counter(kOfferedShareCounter, std::nullopt);
  versions.set_counter(kVerifiedHistoryCounter, get_history_count(access));
}

void store_pair_differences(std::string detail, std::string hint,
                            std::vector<std::string> loss_names, DataAccess& access) {
  access.get_writer().put_entry(
      kCatalogTree, make_differences_key(),
      encode_value(StoredDifferences{
          get_history_count(access), std::move(detail), std::move(hint), {std::move(loss_names)}}));
}

void run_operation(const LossAcceptance& /*acceptance*/, ExecutionContext& context) {
  DataAccess& access = context.access;
  const std::optional<StoredDifferences> differences = read_differences(access);
  if (!differences || is_pair_verified(access)) return;
  std::set<std::string> names = read_accepted_losses(access);
  names.insert(differences->loss_names->begin(), differences->loss_names->end());
  access.get_writer().put_entry(
      kCatalogTree, make_acceptance_key(),
      encode_value(AcceptedLosses{get_history_count(access), {names.begin(), names.end()}}));
}

}  // namespace holdfast::sql
