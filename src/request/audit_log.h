#pragma once

// The audit events of docs/audit-log.md. Each is one line of JSON in the node's log.

#include "session/session.h"

namespace holdfast {

struct OpenRequest;

// Logs the statement if the session's settings select its class, and then suspends until the line
// is written. So a statement that has had an effect is in the log, even if the process dies.
// Throws 53100 or 58030 if the line cannot be written.
void audit_statement(spdlog::logger* logger, Scheduler& scheduler, Interrupts& interrupts,
                     const Session& session, const sql::StatementData& statement);
// Likewise, with the class kMisc, and also kRead if the command `reads_rows`.
void audit_replication_command(spdlog::logger* logger, Scheduler& scheduler, Interrupts& interrupts,
                               const Session& session, std::string_view text, bool reads_rows);

// These do not suspend. The first two obey log_connections and log_disconnections.
void audit_login(spdlog::logger* logger, const Session& session);
void audit_logout(spdlog::logger* logger, const Session& session);
void audit_failed_login(spdlog::logger* logger, const OpenRequest& request, const SqlError& error);

}  // namespace holdfast
