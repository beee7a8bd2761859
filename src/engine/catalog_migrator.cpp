#include "engine/catalog_migrator.h"

#include <spdlog/logger.h>

#include <chrono>
#include <vector>

#include "sql/migration/catalog_migration.h"
#include "sql/migration/refused_definitions.h"

namespace holdfast {
namespace {

constexpr Duration kCommitPollInterval = std::chrono::milliseconds(10);
constexpr Duration kRetryInterval = std::chrono::seconds(10);

// Waits for the outcome of a commit record, and rolls back whatever remains.
void end_transaction(TransactionManager& transactions) {
  const auto find_transaction = [&] {
    return transactions.versions.get_table().find_transaction(kMigrationSessionId);
  };
  while (find_transaction() != nullptr && find_transaction()->is_committing()) {
    transactions.scheduler.sleep_for(kCommitPollInterval);
  }
  if (find_transaction() != nullptr ||
      transactions.locks.get_state().find_session(kMigrationSessionId) != nullptr) {
    transactions.roll_back_transaction(kMigrationSessionId);
  }
}

void migrate_catalog(TransactionManager& transactions, CommitCoordinator& commits,
                     spdlog::logger* logger) {
  EventLoop& loop = transactions.scheduler.get_loop();
  const TimePoint start_time = loop.get_time();
  Interrupts interrupts(transactions.scheduler);
  std::vector<sql::RefusedDefinition> refused_definitions;
  {
    DataAccess access(transactions, kMigrationSessionId, interrupts);
    if (!sql::has_released_catalog(access, ReadMode::kLatest)) return;
    sql::store_migrated_catalog(access);
    sql::CatalogReader catalog(access, ReadMode::kLatest);
    refused_definitions = sql::list_refused_definitions(catalog);
  }
  commits.commit_transaction(kMigrationSessionId, interrupts, loop.get_time(), [] {});
  if (logger == nullptr) return;
  logger->info("migrated the catalog of an earlier release in {} ms",
               std::chrono::ceil<std::chrono::milliseconds>(loop.get_time() - start_time).count());
  if (refused_definitions.empty()) return;
  logger->warn("{} definitions must be recreated; the view holdfast_refused_definitions lists them",
               refused_definitions.size());
}

}  // namespace

void run_catalog_migration(TransactionManager& transactions, CommitCoordinator& commits,
                           spdlog::logger* logger) {
  end_transaction(transactions);
  for (bool is_migrated = false; !is_migrated;) {
    try {
      migrate_catalog(transactions, commits, logger);
      is_migrated = true;
    } catch (const SqlException& exception) {
      if (logger != nullptr) {
        logger->warn("could not store the catalog's migration, and will retry: {}",
                     exception.get_error().message);
      }
    }
    end_transaction(transactions);
    if (!is_migrated) transactions.scheduler.sleep_for(kRetryInterval);
  }
}

}  // namespace holdfast
