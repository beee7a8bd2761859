#pragma once

// The coordinator's side of a commit across pairs.
//
// Its transaction gets an id before any branch is prepared, and writes a *decision* into
// kDecisionTree after all are. The publication of that transaction is the commit point of every
// branch. The decision stays until no branch is prepared any longer. All functions are for the
// write thread.

#include <cstdint>
#include <string>
#include <vector>

#include "distributed/wait_graph.h"
#include "txn/data_access.h"

namespace holdfast {

// Names the coordinator's transaction. It is stored as PreparedDescription::coordinator, so its
// field order is part of the WAL format.
struct CommitReference {
  PairIndex coordinator{};
  HistoryId history_id{};
  TransactionId transaction_id{};
  GlobalTransactionId global_id{};

  // As pg_prepared_xacts shows it.
  [[nodiscard]] std::string format_name() const;
};

// Its field order is part of the data format.
struct CommitDecision {
  TransactionId transaction_id{};
  GlobalTransactionId global_id{};
  std::vector<PairIndex> participants;
};

// Returns the transactions that are prepared on this pair, and that another one decides.
std::vector<CommitReference> list_prepared_branches(const TransactionManager& transactions);

// The remaining functions may suspend.

// Sets the `transaction_id`. Precondition: the transaction of `access` has one.
void store_commit_decision(DataAccess& access, CommitDecision decision);
[[nodiscard]] bool has_commit_decision(DataAccess& access, const CommitReference& reference);
// kUnknown means that a forced promotion or a restore may have lost the decision. That excludes the
// restore that has started `restored_history_id`.
TransactionStatus find_commit_status(TransactionManager& transactions,
                                     const CommitReference& reference,
                                     HistoryId restored_history_id);
// Returns up to `max_count` published decisions, in the order of their ids from `first_id` on.
std::vector<CommitDecision> list_commit_decisions(TransactionManager& transactions,
                                                  TransactionId first_id, std::size_t max_count);
// Has no effect while a snapshot may still hide the decision.
void expire_commit_decision(TransactionManager& transactions, TransactionId transaction_id);

}  // namespace holdfast
