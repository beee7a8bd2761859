#pragma once

#include <spdlog/fwd.h>

#include "request/commit_coordinator.h"
#include "txn/session_map.h"

namespace holdfast {

// Owns the migration's transaction. It has no Session, and the slot below those of the holders.
inline constexpr SessionId kMigrationSessionId = get_predecessor(kFirstHolderId);

// A task of a primary that can commit. Stores the migration of an earlier release's catalog, if
// there is one, after it has ended the attempt of a former primary. `logger` may be null.
void run_catalog_migration(TransactionManager& transactions, CommitCoordinator& commits,
                           spdlog::logger* logger);

}  // namespace holdfast
