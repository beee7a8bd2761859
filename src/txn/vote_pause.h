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
// Precedes a coordinator's first request for votes. Throws if `interrupts` is raised.
void wait_for_vote_pauses(TransactionManager& manager, Interrupts& interrupts);

}  // namespace holdfast
