#pragma once

#include "engine/pair_verifier.h"
#include "engine/peer_sessions.h"

namespace holdfast {

// Finishes the commits across pairs whose gateway did not, in two tasks of a primary. One asks the
// coordinator about each branch that stays prepared here. The other erases this pair's decisions
// once no participant needs them. Neither has state that a takeover must keep.
class BranchResolver {
 public:
  // The arguments must outlive the object.
  BranchResolver(TransactionManager& transactions, const EngineOptions& options,
                 const sql::Membership& membership);

 private:
  void resolve_old_branches();
  void resolve_branches(const std::vector<CommitReference>& references);
  void erase_finished_decisions();

  TransactionManager& transactions_;
  const EngineOptions& options_;
  PairIndex own_pair_;
  PeerSessions resolution_peers_;
  PeerSessions erasure_peers_;
  TimePoint next_warning_time_;
  Task resolution_task_;
  Task erasure_task_;
  PairVerifier verifier_;  // For the commits of which a forced promotion has lost this pair's part.
};

}  // namespace holdfast
