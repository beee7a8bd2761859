#pragma once

// The latest commit of each session, kept in kCommitOutcomeTree for a client whose session was lost
// with both nodes' memory. The transaction writes the entry itself, so the entry is visible exactly
// if the transaction committed.

#include <absl/container/btree_set.h>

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

// Replaces a reply for which the disk has no space with an error, so that the commit succeeds.
void store_commit_outcome(DataAccess& access, const SessionToken& token_hash,
                          std::string_view encoded_outcome);
// Stores the outcome and commits, without a task of the write thread. Returns false if the commit
// has to continue in a call.
[[nodiscard]] bool try_commit_by_list(TransactionHandle& handle, ListCommitter& committer,
                                      const SessionToken& token_hash,
                                      std::string_view encoded_outcome);
std::optional<CommitOutcome> find_commit_outcome(TransactionManager& transactions,
                                                 const SessionToken& token_hash);

// Decides how long a primary keeps outcomes, and so what the absence of one proves. An outcome is
// kept while its session is open, and for one to two periods afterwards.
//
// No clock takes part in the proof. The counter of kCommitOutcomeTree holds the *erased LSN*: no
// commit after it has lost its outcome.
class OutcomeRetention {
 public:
  // Precondition: the primary has started its epoch.
  explicit OutcomeRetention(TransactionManager& transactions);

  // Called when a session opens or ends, and for every open session after start_period().
  void retain_session(const SessionToken& token_hash) { current_hashes_.insert(token_hash); }
  void start_period();
  // Erases the outcomes of all other sessions. May suspend.
  void expire_outcomes();

  // Returns whether a commit of this session after `known_commit_lsn` would still have its outcome.
  [[nodiscard]] bool covers_request(const SessionToken& token_hash, Lsn known_commit_lsn) const;

 private:
  [[nodiscard]] bool is_retained(const SessionToken& token_hash) const;
  void store_erased_lsn(Lsn lsn);

  TransactionManager& transactions_;
  absl::btree_set<SessionToken> current_hashes_;
  absl::btree_set<SessionToken> previous_hashes_;
  // The published LSNs at the start of the two periods.
  Lsn current_start_lsn_;
  Lsn previous_start_lsn_{};
};

}  // namespace holdfast
