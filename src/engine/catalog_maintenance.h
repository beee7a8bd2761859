#pragma once

#include <spdlog/logger.h>

#include "engine/session_table.h"
#include "request/commit_coordinator.h"

namespace holdfast {

// Owns the transactions of the maintenance. It has no Session, and the slot below those of the
// holders.
inline constexpr SessionId kMaintenanceSessionId = get_predecessor(kFirstHolderId);

// The endless task of a primary that can commit. It stores the migration of an earlier release's
// catalog, if there is one, and then drops the temporary objects of each session that is not in
// `sessions`. `logger` may be null.
[[noreturn]] void maintain_catalog(TransactionManager& transactions, CommitCoordinator& commits,
                                   const SessionTable& sessions, spdlog::logger* logger);

}  // namespace holdfast
