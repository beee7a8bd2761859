#pragma once

// PREPARE TRANSACTION, COMMIT PREPARED and ROLLBACK PREPARED. Each is a step that only attaches an
// action to the session's transaction; the commit step follows. See txn/two_phase_commit.h.

#include <cstdint>
#include <string_view>

#include "session/session.h"

namespace holdfast {

// An error ends the transaction block, as an error of COMMIT does.
void request_prepare(SessionEnvironment& environment, Session& session,
                     const sql::PrepareTransactionCommand& command);

// For the commit step, on the write thread. Throws 0A000 if the transaction is being prepared and
// has notified or used a temporary object, which its deferred triggers may also have done.
void reject_unpreparable_work(const sql::ExecutionContext& context, bool has_notified);

// Precondition: the command is the whole of the session's transaction.
void request_decision(SessionEnvironment& environment, Session& session,
                      const sql::FinishPreparedCommand& command);

enum class DecisionEvidence : std::uint8_t {
  kNone,
  kUnknownStatement,  // The request runs a statement without parameters that an earlier one has
                      // parsed.
  kKeywords,
};

// Returns what suggests that `payload`, a request whose session is lost, has a COMMIT PREPARED or a
// ROLLBACK PREPARED. The loss of a session does not roll back the transaction that they name.
DecisionEvidence find_decision_evidence(std::string_view payload);

}  // namespace holdfast
