#pragma once

// The content of the signed fields of distributed/routing_messages.h. Only pairs read it.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "distributed/message_signer.h"
#include "distributed/routing_messages.h"
#include "distributed/wait_graph.h"
#include "request/global_snapshot.h"
#include "request/ledger_work.h"
#include "session/session.h"
#include "sql/distribution/remote_operation.h"
#include "sql/distribution/shared_state.h"
#include "txn/commit_decisions.h"

namespace holdfast {

// Resumes a request that another pair has redirected. The offsets count from the next message.
struct ContinueWork {
  RequestProgress progress;
  std::string_view query_text;
  std::uint8_t redirect_count = 0;
  std::uint64_t map_version = 0;
  Duration elapsed_time{};  // Counts toward statement_timeout.
};

// The answer is a sql::OperationResult.
struct OperationWork {
  std::vector<sql::RemoteOperation> operations;
  WallTime statement_time;
  std::optional<LiteralAnalysis> literal_analysis;  // Of the statement.
  Duration elapsed_time{};                          // Counts toward statement_timeout.
  std::string_view client_query;  // For current_query(). Empty if it is too large to send.
};

// Ends the branch with PREPARE TRANSACTION or, if no branch has writes, with COMMIT. A reply
// without an error is a vote to commit, and its answer is the pair's last timestamp, as an
// optional.
//
// The first pair's vote fixes the order of the transaction's notifications, so it must follow every
// wait for a lock. A branch that may notify therefore postpones its vote, with an empty answer,
// while `may_wait_elsewhere`.
struct VoteWork {
  std::optional<CommitReference> reference;
  LedgerPlan ledger_plan;
  bool may_wait_elsewhere = false;
  std::string_view client_query;  // See OperationWork.
};

// What the connection has on a pair after the deferred triggers of its vote.
struct VoteSessionState {
  PairIndex pair{};
  bool has_session_state = false;
  GlobalTransactionId lock_owner_id{};  // Of the first pair; see RoutingState.
  SequenceValues sequences;
};

// A vote has its ledger entry, if it has stored one, before its VoteSessionState and its timestamp.
using VoteAnswer = std::variant<std::optional<WallTime>, LedgerEntry, VoteSessionState>;

// Has no effect. Its reply proves that the session still exists.
struct SessionCheck {};

// Ends the branch, whether it is open, prepared or gone. A commit fails with 08007 once the
// participant has stored the abandonment of `coordinator`.
struct FinishWork {
  std::string_view prepared_name;
  Decision decision{};
  WallTime timestamp;  // No earlier than that of the decision.
  // Absent if the decision follows from the answers to an EntryQuery.
  std::optional<PairIndex> coordinator;
};

// Through a DecisionRelay. The first stands for its RelayOffer, and calls the coordinators of the
// overdue branches with the second. That calls `participant` with a FinishWork for each decision.
struct RelayStart {};

struct DecisionRequest {
  PairIndex participant{};
  std::vector<CommitReference> references;
};

// Primaries send the remaining ones to each other. The answer to a query is in a pair with the last
// timestamp.

// To the coordinator. The answer is a vector of TransactionStatus.
struct OutcomeQuery {
  std::vector<CommitReference> references;
};

// To a third pair. The answer is the coordinator's as a string, which is empty if that is silent.
struct RelayedQuery {
  OutcomeQuery query;
};

// The answer is the result of list_prepared_branches().
struct PreparedQuery {};

struct SponsorQuery {
  std::vector<SessionToken> tokens;
};

struct SponsorAnswer {
  sql::RoleId role_id{};
  std::string login_key;
};

// Has the sessions of a SponsorQuery that are open, and no timestamp.
using SponsorAnswers = std::map<SessionToken, SponsorAnswer>;

// See engine/pair_verifier.h for these three.
struct StateQuery {
  bool needs_hashes = false;
};

struct StateAnswer {
  bool is_verified = false;
  ShardMap map;
  sql::ObjectHashes hashes;
  bool has_prepared_change = false;  // Of one of those objects.
};

// To the pair itself.
struct DifferenceReport {
  std::string detail;
  std::string hint;
  std::vector<std::string> loss_names;  // See sql/distribution/pair_fence.h.
};

// The answer to a WaitReport is a WaitVerdict, and that to a SnapshotWork a SnapshotAnswer.
using BranchWork =
    std::variant<ContinueWork, OperationWork, VoteWork, FinishWork, OutcomeQuery, PreparedQuery,
                 WaitReport, SnapshotWork, SponsorQuery, StateQuery, DifferenceReport, LedgerWork,
                 SessionCheck, RelayedQuery, RelayStart, DecisionRequest>;

// Precondition: the session belongs to a distributed database.
inline MessageSigner make_signer(const SessionState& session) {
  return {session.identity->database->signing_key, to_integer(session.identity->role_id)};
}

void append_work_answer(Session& session, const auto& answer) {
  append_directive(session.reply.get_output(), WorkAnswer{make_signer(session).sign_message(
                                                   SignedKind::kAnswer, encode_value(answer))});
}

}  // namespace holdfast
