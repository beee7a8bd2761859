#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "failover/local_voter.h"
#include "failover/replica_status.h"
#include "failover/voter_link.h"

namespace holdfast {

using AddressHints = std::map<std::string, std::string>;  // See VoterHost::set_address_hints().

// One pair's record as this process sees and changes it: runs failover/membership_protocol.h on the
// network. The record may be stale, which is harmless, because a node gains a role only when the
// voters choose its proposal. Timers only repeat requests and start ballots.
//
// The other voters are polled while a replica is attached, and around a proposal.
class PairRegister {
 public:
  // Returns the successor to propose for `current`, or nothing if no change is needed any more. The
  // register sets its version and its continuity ids.
  using SuccessorFunction =
      std::function<std::optional<Configuration>(const Configuration& current)>;

  PairRegister(NodeContext& context, ContinuityMemory& memory, PairId pair_id,
               const AddressHints& address_hints, std::function<void()> on_record_changed);

  [[nodiscard]] LocalVoter& get_voter() { return voter_; }
  [[nodiscard]] const LocalVoter& get_voter() const { return voter_; }
  void handle_tick();

  // Precondition of all other functions: the voter has a record.

  // The register notifies `replica.role_event` of a new record, and maintains its peer_addresses.
  void attach_replica(NodeContext& replica);
  void detach_replica();
  // Returns the last incarnation of the previous replica in this process.
  [[nodiscard]] const std::optional<Member>& get_detached_member() const {
    return detached_member_;
  }

  // The reference is valid until the caller suspends.
  [[nodiscard]] const Configuration& get_record() const { return voter_.get_state().record; }
  [[nodiscard]] Epoch get_epoch() const { return get_record().epoch; }
  [[nodiscard]] const std::map<std::string, VoterLink>& get_links() const { return links_; }
  [[nodiscard]] std::vector<VoterStatus> list_voters() const;
  [[nodiscard]] QuorumState get_quorum_state() const;
  // Returns whether the reachable voters are a quorum now, but would be none under `successor`.
  [[nodiscard]] bool would_lose_quorum(const Configuration& successor) const;
  // Returns whether a reachable voter lacks the continuity id that the record names for it.
  [[nodiscard]] bool has_discontinuous_voter() const;
  // Returns whether a voter has accepted a successor that names this node as a member.
  [[nodiscard]] bool is_proposed_as_member() const;
  // Has an entry for the record's standby or, without one, for each data node but the primary. The
  // key is that node's name, and the numbers are of the record's epoch.
  [[nodiscard]] std::map<std::string, GenerationWitnesses> list_generation_witnesses() const;
  // Returns how long the last successful ballot of this node took, up to a bound.
  [[nodiscard]] Duration get_ballot_duration() const { return ballot_duration_; }

  // Returns whether a quorum has answered within `max_age`, or else answers a new request in time.
  // A node checks that before it gives up anything for a change. May suspend.
  bool check_quorum(Duration max_age);

  // Sends every voter a request that fills several packets, as does its reply.
  void request_padded_replies();
  // See NodeContext::request_witness. Confirmations go to NodeContext::on_witness of the replica.
  bool request_witness(WitnessRequest kind);

  // Proposes until `make_successor` returns nothing, and then returns true. Returns false at
  // `deadline`; a proposal may then still be chosen later. Suspends.
  bool propose_records(const SuccessorFunction& make_successor,
                       TimePoint deadline = TimePoint::max());

  // See RecoveryConfirmation. It covers the voters that answer now. It lapses with the first record
  // under which there is a quorum, and when any other voter answers.
  void confirm_disks();
  // Returns whether the last confirmation has covered this boot of the node.
  [[nodiscard]] bool was_confirmed(const std::string& node_name, ContinuityId continuity_id) const;
  [[nodiscard]] bool are_disks_confirmed() const { return rule_ == QuorumRule::kConfirmedDisks; }

 private:
  [[nodiscard]] VoterConditions list_reachable_voters(Duration max_age) const;
  [[nodiscard]] bool has_quorum(Duration max_age) const;
  [[nodiscard]] Configuration complete_successor(Configuration successor) const;
  void run_ballot(Configuration successor, TimePoint deadline);
  [[nodiscard]] VoterRequest make_request() const;
  void send_requests(const VoterRequest& request);
  void handle_reply(const VoterReply& reply);
  void handle_record_change();
  void update_generation();
  void update_links();
  void update_replica_addresses();

  NodeContext& context_;
  const AddressHints& address_hints_;
  std::function<void()> on_record_changed_;
  NodeContext* replica_ = nullptr;
  std::optional<Member> detached_member_;
  std::optional<GenerationRule> generation_rule_;  // Only on a primary.
  Proposer proposer_;
  QuorumRule rule_ = QuorumRule::kStandard;
  QuorumRule ballot_rule_ = QuorumRule::kStandard;     // Of the last ballot.
  std::map<std::string, ContinuityId> confirmed_ids_;  // By node name.
  bool is_ballot_running_ = false;
  TimePoint polling_end_time_ = TimePoint::min();  // Applies without a replica.
  TimePoint request_time_;
  Duration ballot_duration_{};
  Signal changed_{context_.scheduler};  // On every reply, record and tick.
  Timer request_timer_;
  LocalVoter voter_;
  std::map<std::string, VoterLink> links_;  // By node name.
};

}  // namespace holdfast
