#pragma once

#include <set>

#include "engine/bound_announcer.h"
#include "engine/ledger_compactor.h"
#include "engine/pair_verifier.h"
#include "engine/peer_sessions.h"
#include "request/branch_services.h"

namespace holdfast {

// Finishes the commits across pairs whose gateway did not, in two tasks of a primary. One asks the
// coordinator about each branch that stays prepared here. The other erases this pair's decisions
// once no participant needs them. Neither has state that a takeover must keep.
class BranchResolver {
 public:
  // The arguments must outlive the object.
  BranchResolver(TransactionManager& transactions, BranchServices& services,
                 const EngineOptions& options, const sql::Membership& membership);
  ~BranchResolver();

 private:
  void count_gate_ticks();
  void resolve_old_branches();
  void resolve_branches(const std::vector<CommitReference>& references);
  // Returns the answers by coordinator. One that was silent the last time is also asked through a
  // third pair.
  std::map<PairIndex, std::string> ask_coordinators(const std::map<PairIndex, BranchWork>& queries);
  // Answers kUnknown for each coordinator that has been abandoned, even if it runs: another
  // participant may have rolled back already.
  std::map<PairIndex, std::string> answer_for_absent_coordinators(
      const std::map<PairIndex, BranchWork>& queries);
  // Replaces the kUnknown of each branch whose outcome the other participants prove.
  void ask_participants(const std::vector<CommitReference>& references, bool is_coordinator_absent,
                        std::vector<TransactionStatus>& statuses);
  void erase_finished_decisions();

  TransactionManager& transactions_;
  BranchServices& services_;
  const EngineOptions& options_;
  const sql::Membership& membership_;
  PairIndex own_pair_;
  PeerSessions resolution_peers_;
  PeerSessions erasure_peers_;
  TimePoint next_warning_time_;
  std::set<PairIndex> silent_coordinators_;
  std::size_t relay_count_ = 0;  // It selects the next third pair.
  Task gate_task_;
  Task resolution_task_;
  Task erasure_task_;
  LedgerCompactor compactor_;
  PairVerifier verifier_;  // For the commits of which a forced promotion has lost this pair's part.
  BoundAnnouncer announcer_{transactions_, options_, membership_};
};

}  // namespace holdfast
