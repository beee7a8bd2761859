#pragma once

#include "failover/pair_register.h"
#include "failover/peer_status.h"
#include "failover/witnessed_commits.h"
#include "protocol/session_envelopes.h"

namespace holdfast {

// Collects what voters, peers and clients have seen: published commits and forced promotions. They
// can stop this node, but never give it a role.
class Witnesses {
 public:
  Witnesses(NodeContext& context, const PairRegister& pair_register)
      : context_(context), register_(pair_register) {}

  void add_commit(const WitnessedCommit& commit) { commits_.add_commit(commit); }
  // Ignored unless `data_id` is that of the record.
  void add_promotion(DataId data_id, Epoch forced_epoch);
  void add_peer_status(const PeerStatus& peer, const LogDescription& own_log);
  // A notice without a valid signature is ignored.
  void add_notice(const CommitNotice& notice);
  void add_notice(const PromotionNotice& notice);
  // Call before any decision that depends on the witnesses.
  void add_voter_commits();

  [[nodiscard]] const WitnessedCommits& get_commits() const { return commits_; }
  // Returns that of the last forced promotion that this node has heard of, or 0.
  [[nodiscard]] Epoch get_forced_epoch() const;
  // Returns when this node last heard of a forced promotion before it had the record.
  [[nodiscard]] TimePoint get_promotion_time() const { return promotion_time_; }

 private:
  NodeContext& context_;
  const PairRegister& register_;
  WitnessedCommits commits_;
  Epoch forced_epoch_{};
  TimePoint promotion_time_;
};

}  // namespace holdfast
