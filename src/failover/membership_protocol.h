#pragma once

// How the voters of a pair choose its next record, without I/O and without time: one instance of
// Paxos for each record, whose acceptors are the voters that this record names.
//
// Invariant: at most one successor of a record is ever chosen, even if any voters reboot and one of
// them returns with an old or an empty disk. tests/unit/failover/membership_model.h explores this.

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "coordination/configuration.h"

namespace holdfast {

struct Ballot {
  std::uint64_t round = 0;
  std::uint64_t proposer_id = 0;  // Random, so that a restarted proposer reuses no ballot.

  friend auto operator<=>(const Ballot&, const Ballot&) = default;
};

struct Proposal {
  Ballot ballot;
  Configuration successor;
};

// What a voter stores for one pair.
struct VoterState {
  // Whether the state may have replaced an erased one, which had voted on the same record.
  [[nodiscard]] bool is_empty() const { return creation_id != ContinuityId{}; }

  Configuration record;  // The newest that is known to be chosen.
  Ballot promised_ballot;
  std::optional<Proposal> accepted_proposal;
  // The continuity id under which the state was created, until a record names it or a later one.
  ContinuityId creation_id{};
};

// Asks for a promise or, with `successor`, for an acceptance.
struct VoteRequest {
  RecordId record_id;
  Ballot ballot;
  std::optional<Configuration> successor;
};

// The answer to a VoteRequest. The voter must have synced `state`.
struct Vote {
  ContinuityId continuity_id{};
  VoterState state;
};

// What decides how much the answer of a voter counts.
struct VoterCondition {
  ContinuityId continuity_id{};
  bool is_empty = true;

  friend bool operator==(const VoterCondition&, const VoterCondition&) = default;
};

using VoterConditions = std::map<std::string, VoterCondition>;  // By node name.

enum class QuorumRule : std::uint8_t {
  kStandard,
  kConfirmedDisks,  // The operator has confirmed that no answering voter has an old disk.
};

// Returns whether `answers` may choose the successor of `record`. A quorum is a majority that is
// continuous, or one voter more with at most one empty. Two quorums thus share a voter that has
// forgotten nothing, or two voters, of which one may have an old disk.
bool is_quorum(const Configuration& record, const VoterConditions& answers,
               QuorumRule rule = QuorumRule::kStandard);

// Returns whether two processes have bound one address of one running kernel. The earlier one has
// then ended, whichever hardware ids they report.
bool has_same_socket(const ExclusiveResources& first, const ExclusiveResources& second);

// Returns why `next` must not follow `previous`.
std::optional<std::string> find_successor_error(const Configuration& previous,
                                                const Configuration& next);

// Aborts with both records if find_successor_error() returns an error.
void check_successor(const Configuration& previous, const Configuration& next);

// Returns the id that the next record should name for a voter with `synced_state`, or 0 if that has
// no record. An empty voter offers its creation id, because it knows no other after a reboot, and
// would stay empty although it has a vote.
ContinuityId select_offered_id(const VoterState& synced_state, ContinuityId continuity_id);

// The two steps of a voter. Each returns whether it has changed `state`.

// Precondition: `record` is chosen, is a pair's first record, or starts a lineage.
bool apply_record(VoterState& state, const Configuration& record, const std::string& node_name,
                  ContinuityId continuity_id);
bool apply_vote_request(VoterState& state, const VoteRequest& request);

// Runs one ballot at a time. The caller sends get_request() to every voter, again whenever the
// phase changes, and may repeat it or start another ballot at any time.
class Proposer {
 public:
  enum class Phase : std::uint8_t { kIdle, kPreparing, kAccepting, kChosen };

  // Precondition: `proposer_id` is not 0, and no other proposer has ever had it.
  explicit Proposer(std::uint64_t proposer_id) : proposer_id_(proposer_id) {}

  // Proposes `successor`, unless the ballot finds another that may have been chosen. `self` is the
  // incarnation that the process runs, if any: the primary of `record` owns round 0, which no
  // ballot precedes, and so starts its first ballot in kAccepting.
  void start_ballot(const Configuration& record, Configuration successor,
                    const std::optional<Member>& self, QuorumRule rule);

  // Votes may be late, repeated or for other ballots.
  void handle_vote(const std::string& node_name, const Vote& vote);

  [[nodiscard]] Phase get_phase() const { return phase_; }
  // Precondition: the phase is not kIdle.
  [[nodiscard]] VoteRequest get_request() const;
  // Precondition: the phase is kChosen.
  [[nodiscard]] const Configuration& get_chosen_record() const { return successor_; }
  // Returns whether a voter has promised a higher ballot, so that this one may never finish.
  [[nodiscard]] bool is_preempted() const { return highest_ballot_ > ballot_; }

  friend bool operator==(const Proposer&, const Proposer&) = default;

 private:
  std::uint64_t proposer_id_;
  Phase phase_ = Phase::kIdle;
  QuorumRule rule_ = QuorumRule::kStandard;
  Configuration record_;
  Ballot ballot_;
  Ballot highest_ballot_;  // Of any proposer, for record_.
  Configuration successor_;
  std::optional<Ballot> successor_ballot_;  // Set if successor_ is from an earlier proposal.
  VoterConditions answers_;                 // In the current phase.
};

}  // namespace holdfast
