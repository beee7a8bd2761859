#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "request/branch_messages.h"

namespace holdfast {

// Returns RemoteBranch::needs_prepare of the session's own branch.
bool needs_prepare(const Session& session);

// Throws 40000 if one of `participants` was abandoned. Such a pair may have voted earlier, and
// still votes if it cannot reach the first one. Runs on the write thread, and may suspend.
void check_participant_membership(TransactionManager& manager, Interrupts& interrupts,
                                  const std::vector<PairIndex>& participants);

// The active session's dealings with the other pairs of a distributed database. Its functions
// append directives to the step's output, and none suspends unless stated.
class BranchCoordinator {
 public:
  BranchCoordinator(SessionEnvironment& environment, Session& session)
      : environment_(environment), session_(session) {}

  // The other pairs of the transaction.
  [[nodiscard]] std::vector<PairIndex> list_participants() const;

  // Returns whether a commit needs request_votes().
  [[nodiscard]] bool needs_votes() const;

  // Returns whether any branch may have writes.
  [[nodiscard]] bool is_any_prepare_needed() const;

  // Continues the request at `destination`, from the start of the unfinished step, whose writes the
  // caller has undone. This session stays a branch if `has_run_statement` in the transaction left
  // it locks.
  void redirect_request(const sql::DistributionContext::Destination& destination,
                        bool has_run_statement);

  // The request then waits for the results, after each of these three.
  void send_operations(const std::vector<sql::DistributionContext::AddressedOperation>& operations);
  void request_snapshot_stage(const SnapshotWork& work);
  void request_votes();  // Suspends before it changes the session.
  struct CallOutcome {
    std::vector<std::string_view> answers;  // The WorkAnswers among the results.
    std::optional<SqlError> error;          // The first one.
  };
  // The result refers to SessionState::call_results.
  [[nodiscard]] CallOutcome read_results();

  // The first is for the end of a vote's reply, and the second takes the encoded VoteAnswers.
  void report_voter_state();
  void apply_voter_states(std::span<const std::string_view> answers);

  // For the end of a reply. Makes the gateway hold it until the connection's advisory locks, if
  // another pair has any, are found to exist.
  void request_lock_check();
  // For the end of a complete reply. See IdleTimeout.
  void report_idle_timeout();

  void roll_back_to_savepoint(std::uint64_t serial);
  // Undoes what the other pairs have written while they gathered rows for the unfinished step.
  void undo_gathering();
  // Releases the sessions whose cursors, channels or script the connection no longer has.
  // Precondition: the connection is idle, and the reply has no call that ends a transaction.
  void release_unused_branches();
  // Ends the transaction on the other pairs.
  void finish_branches(Decision decision);

 private:
  // The commit must then prove that the connection still has its advisory locks.
  [[nodiscard]] bool has_writes_under_remote_locks() const;
  void assign_transaction_id();
  void update_lock_owner_id();
  RemoteBranch& edit_branch(PairIndex pair);
  void append_call(BranchCall call, const BranchWork& work);

  SessionEnvironment& environment_;
  Session& session_;
};

}  // namespace holdfast
