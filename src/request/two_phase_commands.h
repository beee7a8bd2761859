#pragma once

// PREPARE TRANSACTION, COMMIT PREPARED and ROLLBACK PREPARED. Each is a step that only attaches an
// action to the session's transaction; the commit step follows. See txn/two_phase_commit.h.

#include "session/session.h"

namespace holdfast {

// An error ends the transaction block, as an error of COMMIT does.
void request_prepare(SessionEnvironment& environment, Session& session,
                     const sql::PrepareTransactionCommand& command);

// Precondition: the command is the whole of the session's transaction.
void request_decision(SessionEnvironment& environment, Session& session,
                      const sql::FinishPreparedCommand& command);

}  // namespace holdfast
