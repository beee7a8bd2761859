#include "sql/distribution/pair_fence.h"

#include <fmt/core.h>

#include "sql/catalog/authorizer.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/distribution/distribution_context.h"
#include "txn/distribution_counters.h"

namespace holdfast::sql {
namespace {

constexpr Duration kVerificationTimeout = std::chrono::seconds(10);
constexpr Duration kPollInterval = std::chrono::milliseconds(10);

// Its field order is part of the data format.
struct StoredDifferences {
  std::int64_t history_count = 0;  // Of kAbandonedHistoryCounter. With another, it is outdated.
  std::string detail;
  std::string hint;
};

std::string make_differences_key() {
  return make_catalog_key(CatalogKeyKind::kMembership, "differences");
}

std::int64_t get_history_count(DataAccess& access) {
  return access.get_reader().get_counter(kAbandonedHistoryCounter).value_or(0);
}

std::optional<StoredDifferences> read_differences(DataAccess& access) {
  const std::optional<Entry> entry =
      access.get_reader().read_entry(kCatalogTree, make_differences_key(), ReadMode::kLatest);
  if (!entry) return std::nullopt;
  auto differences = decode_value<StoredDifferences>(entry->value);
  if (differences.history_count != get_history_count(access)) return std::nullopt;
  return differences;
}

}  // namespace

bool is_comparison_disabled(const ExecutionContext& context) {
  return context.session.get_setting(kComparisonSetting) == "off" && is_administrator(context);
}

bool is_pair_verified(DataAccess& access) {
  // An earlier release has no such counter, and has served since its promotions.
  const std::optional<std::int64_t> count =
      access.get_reader().get_counter(kVerifiedHistoryCounter);
  return !count || count == get_history_count(access);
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
          .detail = "It is still being compared with the other pairs.",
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

void mark_pair_verified(DataAccess& access) {
  access.assert_write_thread();
  access.get_manager().versions.set_counter(kVerifiedHistoryCounter, get_history_count(access));
}

void store_pair_differences(std::string detail, std::string hint, DataAccess& access) {
  access.get_writer().put_entry(
      kCatalogTree, make_differences_key(),
      encode_value(
          StoredDifferences{get_history_count(access), std::move(detail), std::move(hint)}));
}

}  // namespace holdfast::sql
