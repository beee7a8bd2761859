#include "engine/catalog_maintenance.h"

#include <spdlog/logger.h>

#include <chrono>
#include <map>
#include <vector>

#include "sql/ddl/temporary_objects.h"
#include "sql/migration/catalog_migration.h"
#include "sql/migration/migration_session.h"
#include "sql/migration/refused_definitions.h"
#include "sql/types/ascii.h"

namespace holdfast {
namespace {

constexpr Duration kCommitPollInterval = std::chrono::milliseconds(10);
constexpr Duration kCleanupInterval = std::chrono::seconds(1);
constexpr Duration kRetryInterval = std::chrono::seconds(10);

// Waits for the outcome of a commit record, and rolls back whatever remains.
void end_transaction(TransactionManager& transactions) {
  const auto find_transaction = [&] {
    return transactions.versions.get_table().find_transaction(kMaintenanceSessionId);
  };
  while (find_transaction() != nullptr && find_transaction()->is_committing()) {
    transactions.scheduler.sleep_for(kCommitPollInterval);
  }
  if (find_transaction() != nullptr ||
      transactions.locks.get_state().find_session(kMaintenanceSessionId) != nullptr) {
    transactions.roll_back_transaction(kMaintenanceSessionId);
  }
}

void migrate_catalog(TransactionManager& transactions, CommitCoordinator& commits,
                     spdlog::logger* logger) {
  EventLoop& loop = transactions.scheduler.get_loop();
  const TimePoint start_time = loop.get_time();
  Interrupts interrupts(transactions.scheduler);
  std::vector<sql::RefusedDefinition> refused_definitions;
  {
    DataAccess access(transactions, kMaintenanceSessionId, interrupts);
    if (!sql::has_released_catalog(access, ReadMode::kLatest)) return;
    sql::store_migrated_catalog(access);
    sql::CatalogReader catalog(access, ReadMode::kLatest);
    refused_definitions = sql::list_refused_definitions(catalog);
  }
  commits.commit_transaction(kMaintenanceSessionId, interrupts, loop.get_time(), [] {});
  if (logger == nullptr) return;
  logger->info("migrated the catalog of an earlier release in {} ms",
               std::chrono::ceil<std::chrono::milliseconds>(loop.get_time() - start_time).count());
  if (refused_definitions.empty()) return;
  logger->warn("{} definitions must be recreated; the view holdfast_refused_definitions lists them",
               refused_definitions.size());
}

bool has_session(const sql::SchemaDefinition& schema, const SessionTable& sessions) {
  const std::string_view suffix =
      std::string_view(schema.name).substr(sql::kTemporarySchemaPrefix.size());
  const auto id = sql::ascii::parse_number<std::underlying_type_t<SessionId>>(
      suffix.substr(0, suffix.find('_')));
  const Session* session = id ? sessions.find_by_id(SessionId{*id}) : nullptr;
  return session != nullptr &&
         schema.name == sql::make_temporary_schema_name(session->id, session->identity->start_time);
}

std::vector<sql::SchemaDefinition> list_abandoned_schemas(TransactionManager& transactions,
                                                          const SessionTable& sessions) {
  Interrupts interrupts(transactions.scheduler);
  DataAccess access(transactions, kMaintenanceSessionId, interrupts);
  auto schemas =
      sql::CatalogStore(access, ReadMode::kLatest)
          .list_entries<sql::SchemaDefinition>(sql::make_schema_key(sql::kTemporarySchemaPrefix));
  std::erase_if(schemas,
                [&](const sql::SchemaDefinition& schema) { return has_session(schema, sessions); });
  return schemas;
}

void drop_schema(TransactionManager& transactions, CommitCoordinator& commits,
                 const std::string& name) {
  constexpr Duration kLockTimeout = std::chrono::seconds(2);
  Interrupts interrupts(transactions.scheduler);
  {
    DataAccess access(transactions, kMaintenanceSessionId, interrupts,
                      {.lock_timeout = kLockTimeout});
    sql::MigrationSession session(access, ReadMode::kLatest);
    sql::drop_temporary_schema(name, session.get_context());
  }
  commits.commit_transaction(kMaintenanceSessionId, interrupts,
                             transactions.scheduler.get_loop().get_time(), [] {});
}

// Each schema has its own transaction, so that one which cannot be dropped keeps no other.
void drop_abandoned_schemas(TransactionManager& transactions, CommitCoordinator& commits,
                            const SessionTable& sessions,
                            std::map<std::string, TimePoint>& retry_times, spdlog::logger* logger) {
  EventLoop& loop = transactions.scheduler.get_loop();
  std::erase_if(retry_times, [&](const auto& entry) { return entry.second <= loop.get_time(); });
  for (const sql::SchemaDefinition& schema : list_abandoned_schemas(transactions, sessions)) {
    if (retry_times.contains(schema.name)) continue;
    try {
      drop_schema(transactions, commits, schema.name);
    } catch (const SqlException& exception) {
      retry_times[schema.name] = loop.get_time() + kRetryInterval;
      if (logger != nullptr) {
        logger->warn("could not drop temporary objects of schema {}, and will retry: {}",
                     schema.name, exception.get_error().message);
      }
    }
    end_transaction(transactions);
  }
}

}  // namespace

void maintain_catalog(TransactionManager& transactions, CommitCoordinator& commits,
                      const SessionTable& sessions, spdlog::logger* logger) {
  end_transaction(transactions);                 // That of a former primary.
  std::map<std::string, TimePoint> retry_times;  // By the name of a schema.
  for (bool is_migrated = false;;) {
    Duration interval = kCleanupInterval;
    try {
      if (!is_migrated) {
        migrate_catalog(transactions, commits, logger);
        end_transaction(transactions);
        is_migrated = true;
      }
      drop_abandoned_schemas(transactions, commits, sessions, retry_times, logger);
    } catch (const SqlException& exception) {
      interval = kRetryInterval;
      if (logger != nullptr) {
        logger->warn("could not {}, and will retry: {}",
                     is_migrated ? "drop temporary objects" : "store the catalog's migration",
                     exception.get_error().message);
      }
    }
    end_transaction(transactions);
    transactions.scheduler.sleep_for(interval);
  }
}

}  // namespace holdfast
