#include "logical/subscription_watcher.h"

#include <absl/cleanup/cleanup.h>

#include "sql/catalog/authorizer.h"
#include "sql/subscription_host.h"

namespace holdfast::logical {

void watch_subscriptions(TransactionManager& transactions, sql::SubscriptionHost& host,
                         const std::string& initial_role_name) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(100);
  const absl::Cleanup stop_workers = [&] { host.set_subscriptions({}); };
  for (std::optional<std::uint64_t> read_version;;
       transactions.scheduler.sleep_for(kPollInterval)) {
    const auto version = transactions.versions.get_table().get_stable_catalog_version();
    if (std::exchange(read_version, version) == version && version) continue;
    Interrupts interrupts(transactions.scheduler);
    DataAccess access(transactions, SessionId{}, interrupts);
    sql::SubscriptionSet set{sql::read_subscriptions(access)};
    if (!set.subscriptions.empty()) {
      sql::CatalogReader catalog(access, ReadMode::kLatest);
      const sql::RoleDefinition owner =
          sql::Authorizer(initial_role_name).get_schema_owner(catalog);
      set.owner_id = owner.id;
      set.owner_name = owner.name;
    }
    host.set_subscriptions(std::move(set));
  }
}

}  // namespace holdfast::logical
