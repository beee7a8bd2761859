#pragma once

// Keeps a pair of a distributed database from starting commits across pairs, for a short time. Once
// every pair has paused, no transaction is prepared on one pair and yet to commit on another. A
// pause expires by itself and is not mirrored, so only progress may depend on it. For the write
// thread.

#include "txn/data_access.h"

namespace holdfast {

// Starts the session's pause, and waits for the commits that the pair coordinates, for at most
// `timeout`.
void start_vote_pause(DataAccess& access, Duration timeout);
// Has no effect if the session has no pause.
void end_vote_pause(TransactionManager& manager, SessionId session_id);
// Precedes each request of a coordinator for votes. Ends its own pause, and waits for the others.
void pass_vote_pauses(TransactionManager& manager, SessionId session_id);
// Returns whether the session's transaction has called that.
[[nodiscard]] bool has_passed_vote_pauses(const TransactionManager& manager, SessionId session_id);

}  // namespace holdfast
