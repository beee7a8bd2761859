#include "sql/catalog/subscriptions.h"

#include <limits>

#include "sql/catalog/catalog_encoding.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {
namespace {

std::string make_subscriptions_key() { return make_catalog_key(CatalogKeyKind::kSubscriptions); }

std::int64_t get_history_count(DataAccess& access) {
  return access.get_reader().get_counter(kAbandonedHistoryCounter).value_or(0);
}

}  // namespace

Subscriptions read_subscriptions(DataAccess& access, ReadMode mode) {
  const std::string key = make_subscriptions_key();
  const std::optional<Entry> entry = access.get_reader().read_entry(kCatalogTree, key, mode);
  if (!entry) return {};
  auto subscriptions = decode_catalog_entry<Subscriptions>(entry->value);
  const std::int64_t count = get_history_count(access);
  for (SubscriptionDefinition& subscription : subscriptions) {
    if (std::exchange(subscription.history_count, count) == count) continue;
    subscription.is_enabled = false;
    subscription.slot_name.clear();  // It may belong to the pair from which this one was restored.
    // That pair may have advanced the slot, even if this one has no progress since it was named.
    subscription.initial_position = LogPosition{std::numeric_limits<std::uint64_t>::max()};
  }
  return subscriptions;
}

Subscriptions lock_subscriptions(DataAccess& access, LockMode mode) {
  access.get_locks().lock_key(kCatalogTree, make_subscriptions_key(), mode);
  return read_subscriptions(access);
}

void store_subscriptions(DataAccess& access, const Subscriptions& subscriptions) {
  Subscriptions stored = subscriptions;
  for (SubscriptionDefinition& subscription : stored)
    subscription.history_count = get_history_count(access);
  access.get_writer().put_entry(kCatalogTree, make_subscriptions_key(),
                                encode_catalog_entry(stored));
}

LogPosition read_progress(DataAccess& access, ObjectId id) {
  const std::string key = encode_value(id);
  const auto entry = access.get_reader().read_entry(kSubscriptionTree, key, ReadMode::kLatest);
  return entry ? decode_value<LogPosition>(entry->value) : LogPosition{};
}

void store_progress(DataAccess& access, ObjectId id, LogPosition position) {
  if (position == LogPosition{})
    return access.get_writer().erase_entry(kSubscriptionTree, encode_value(id));
  access.get_writer().put_entry(kSubscriptionTree, encode_value(id), encode_value(position));
}

void advance_progress(DataAccess& access, std::pair<ObjectId, std::uint32_t> subscription_version,
                      ObjectId id, LogPosition old_position, LogPosition new_position) {
  const auto is_current = [&](const SubscriptionDefinition& subscription) {
    return subscription.is_enabled &&
           std::pair(subscription.id, subscription.version) == subscription_version;
  };
  if (std::ranges::none_of(lock_subscriptions(access, LockMode::kForShare), is_current))
    throw_concurrent_change("the subscription");
  access.get_locks().lock_key(kSubscriptionTree, encode_value(id), LockMode::kForUpdate);
  if (read_progress(access, id) != old_position)
    throw_concurrent_change("the progress of the subscription");
  store_progress(access, id, new_position);
}

}  // namespace holdfast::sql
