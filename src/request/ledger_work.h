#pragma once

// How a commit across pairs enters the commit ledgers (txn/commit_ledger.h), and what primaries ask
// each other about those and about the repair of a pair that has lost commits.

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "request/abandonment.h"
#include "session/session.h"
#include "sql/catalog/sequence_bounds.h"
#include "sql/distribution/map_changes.h"
#include "txn/commit_ledger.h"

namespace holdfast {

// What a coordinator tells its participants, so that both sides store equal entries.
struct LedgerPlan {
  std::vector<PairIndex> participants;  // Those that may have writes, in ascending order.
  // Absent: the entries name no trees.
  std::optional<std::vector<TreeId>> coordinator_tree_ids;
};

// Both are for the write thread, and may suspend.
LedgerPlan make_ledger_plan(TransactionManager& manager, const Session& session);
// Returns nothing unless the plan has the session's pair.
std::optional<LedgerEntry> store_participant_entry(TransactionManager& manager,
                                                   const Session& session,
                                                   const CommitReference& reference,
                                                   const LedgerPlan& plan);

// For the links of `pairs`.
struct LedgerQuery {
  std::vector<PairIndex> pairs;
};

// It describes one instant.
struct LedgerAnswer {
  Ledger ledger;
  bool has_prepared_entry = false;  // Of one of those links.
  // Every commit across pairs that the pair had begun before it assigned this id has ended there.
  TransactionId oldest_open_id{};
  TransactionId next_id{};
  std::map<TreeId, std::string> table_names;  // Of the distributed tables.
  std::optional<std::int64_t> restore_time;   // See kRestoreTimeCounter.
  sql::SequenceBounds sequence_bounds;
  std::optional<PairSlot> sequence_share;          // Absent if its map lacks the pair.
  std::map<sql::ObjectId, TreeId> table_tree_ids;  // Of the distributed tables.
  std::uint64_t map_version = 0;
  sql::MapHistory map_history;
};

// To a participant. The answer has a bool for each reference: whether it has a committed entry.
struct EntryQuery {
  std::vector<CommitReference> references;
  // The answer then waits until no FinishWork of their coordinator can change it.
  bool is_coordinator_absent = false;
};

// To the coordinator. The answer has a bool for each reference: whether no participant can still be
// prepared.
struct CompletionQuery {
  std::vector<CommitReference> references;
};

// The answer is a sql::SequenceDonation.
struct ShareRequest {};

// The answer is the result of sql::store_sequence_bounds().
struct BoundAnnouncement {
  sql::SequenceBounds bounds;
};

// A pair sends the last two to itself.

struct LedgerCompaction {
  std::vector<LedgerEntry> entries;
};

struct LedgerAdoption {
  std::vector<LedgerCorrection> corrections;
};

using LedgerWork = std::variant<LedgerQuery, EntryQuery, CompletionQuery, ShareRequest,
                                BoundAnnouncement, LedgerCompaction, LedgerAdoption,
                                AbandonmentNotice, AbandonmentQuery, AbandonmentAdoption>;

// Returns whether `work` needs a transaction, which must commit before the answer counts.
bool needs_transaction(const LedgerWork& work);
// Appends the answer to the session's reply. Suspends before that.
void run_ledger_work(Session& session, const LedgerWork& work);

}  // namespace holdfast
