#pragma once

// The latest commit of each session, kept in kCommitOutcomeTree for a client whose session was lost
// with both nodes' memory. The transaction writes the entry itself, so the entry is visible exactly
// if the transaction committed.

#include <optional>
#include <string>

#include "protocol/session_messages.h"
#include "txn/data_access.h"

namespace holdfast {

struct CommitOutcome {
  WallTime commit_time;
  SequenceNumber sequence_number;
  std::string reply;  // As far as the commit determines it.
};

SessionToken hash_session_token(const SessionToken& token);

// These may suspend.
void store_commit_outcome(DataAccess& access, const SessionToken& token_hash,
                          const CommitOutcome& outcome);
std::optional<CommitOutcome> find_commit_outcome(TransactionManager& transactions,
                                                 const SessionToken& token);
void expire_commit_outcomes(TransactionManager& transactions, WallTime oldest_retained_time);

}  // namespace holdfast
