#include "failover/membership_protocol.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "common/check.h"

namespace holdfast {
namespace {

std::size_t get_majority(std::size_t voter_count) { return voter_count / 2 + 1; }

// Returns the smallest size at which any two sets of voters share two. A single voter never
// reaches it.
std::size_t get_extended_majority(std::size_t voter_count) {
  return voter_count == 2 ? 2 : get_majority(voter_count) + 1;
}

std::optional<std::string> find_role_change_error(const Configuration& previous,
                                                  const Configuration& next) {
  const bool is_same_node = next.primary.node_name == previous.primary.node_name;
  // No other node is known to have every frame on which a reply depends.
  if (!previous.has_member(next.primary.node_name))
    return "the primary is neither the previous one nor its standby or candidate";
  if (next.standby && (previous.standby || next.primary != previous.primary))
    return "a standby is admitted without an epoch that settles the pending commits";
  // The record of a forced promotion may leave published_lsn to the promoted log, or end in frames
  // that have no WAL entry.
  if (previous.epoch != previous.forced_epoch) {
    if (next.published_lsn < previous.published_lsn) return "published_lsn decreases";
    if (!previous.standby && next.published_lsn > previous.published_lsn)
      return "commits are published without a standby";
  }
  if (is_same_node && !previous.standby && previous.start_position != Position{} &&
      next.primary.resources.has_other_hardware(previous.primary.resources) &&
      !has_same_socket(next.primary.resources, previous.primary.resources)) {
    return "the only member is replaced by a node on other hardware";
  }
  return std::nullopt;
}

}  // namespace

bool has_same_socket(const ExclusiveResources& first, const ExclusiveResources& second) {
  return first.socket_id != 0 && first.socket_id == second.socket_id;
}

bool is_quorum(const Configuration& record, const VoterConditions& answers, QuorumRule rule) {
  std::size_t vote_count = 0;
  std::size_t answer_count = 0;  // Also of the voters without a vote, unlike the next three.
  std::size_t continuous_count = 0;
  std::size_t nonempty_count = 0;
  std::size_t empty_count = 0;
  for (const Voter& voter : record.voters) {
    if (voter.has_vote()) ++vote_count;
    const auto answer = answers.find(voter.node_name);
    if (answer == answers.end()) continue;
    ++answer_count;
    if (!voter.has_vote()) continue;
    const bool is_continuous = answer->second.continuity_id == voter.continuity_id;
    if (is_continuous) ++continuous_count;
    ++(is_continuous || !answer->second.is_empty ? nonempty_count : empty_count);
  }
  const bool is_confirmed = rule == QuorumRule::kConfirmedDisks;
  // Under a pair's first record, every voter is empty and none is continuous.
  if (vote_count == 0) {
    const std::size_t voter_count = record.voters.size();
    return answer_count >=
           (is_confirmed ? get_majority(voter_count) : get_extended_majority(voter_count));
  }
  if ((is_confirmed ? nonempty_count : continuous_count) >= get_majority(vote_count)) return true;
  return nonempty_count + std::min<std::size_t>(empty_count, 1) >=
         get_extended_majority(vote_count);
}

std::optional<std::string> find_successor_error(const Configuration& previous,
                                                const Configuration& next) {
  if (auto error = find_record_error(next)) return error;
  if (previous.is_deleted) return "the pair is deleted";
  const bool is_promotion = previous.is_replica() && !next.is_replica();
  if (next.pair_id != previous.pair_id ||
      next.forced_epoch != (is_promotion ? next.epoch : previous.forced_epoch) ||
      next.version != previous.version + 1) {
    return "the record is not the next one of the same pair and lineage";
  }
  if (std::ranges::none_of(next.voters, &Voter::has_vote)) return "no voter has a vote";
  if (next.name_version < previous.name_version ||
      (next.name_version == previous.name_version && next.name != previous.name)) {
    return "the name changes without a higher name_version";
  }
  if (next.epoch < previous.epoch) return "the epoch decreases";
  if (previous.is_replica() && (next.epoch > previous.epoch) != is_promotion)
    return "a replica gets roles without a promotion, or is promoted without them";
  if (!previous.is_replica() && next.is_replica() &&
      (next.epoch == previous.epoch || next.get_mirror()))
    return "the pair becomes a replica without an epoch that settles the pending commits";
  if (previous.epoch == Epoch{}) return std::nullopt;
  if (next.data_id != previous.data_id) return "the data id changes";
  if (is_promotion) return std::nullopt;
  if (next.epoch > previous.epoch) return find_role_change_error(previous, next);
  if (std::tie(next.primary, next.standby, next.candidate, next.published_lsn) !=
          std::tie(previous.primary, previous.standby, previous.candidate,
                   previous.published_lsn) ||
      next.start_position < previous.start_position) {
    return "the roles change without a higher epoch";
  }
  return std::nullopt;
}

void check_successor(const Configuration& previous, const Configuration& next) {
  if (const std::optional<std::string> error = find_successor_error(previous, next)) {
    const std::string message = fmt::format("{}: {} follows {}", *error, format_configuration(next),
                                            format_configuration(previous));
    abort_on_failed_check(message.c_str(), __FILE__, __LINE__);
  }
}

ContinuityId select_offered_id(const VoterState& synced_state, ContinuityId continuity_id) {
  if (synced_state.record.pair_id == PairId{}) return {};
  return synced_state.is_empty() ? synced_state.creation_id : continuity_id;
}

bool apply_record(VoterState& state, const Configuration& record, const std::string& node_name,
                  ContinuityId continuity_id) {
  if (state.record.pair_id == PairId{}) {
    state.creation_id = continuity_id;
  } else if (record.get_id() <= state.record.get_id()) {
    return false;
  }
  // The named id existed before `record` was chosen, and so before any vote on its successor.
  const Voter* self = record.find_voter(node_name);
  const bool has_every_vote = self != nullptr && (self->continuity_id == continuity_id ||
                                                  self->continuity_id == state.creation_id);
  state = {.record = record, .creation_id = has_every_vote ? ContinuityId{} : state.creation_id};
  return true;
}

bool apply_vote_request(VoterState& state, const VoteRequest& request) {
  if (request.record_id != state.record.get_id() || request.ballot < state.promised_ballot)
    return false;
  const bool is_new_promise =
      std::exchange(state.promised_ballot, request.ballot) != request.ballot;
  if (!request.successor || find_successor_error(state.record, *request.successor) ||
      (state.accepted_proposal && state.accepted_proposal->ballot == request.ballot)) {
    return is_new_promise;
  }
  state.accepted_proposal = {request.ballot, *request.successor};
  return true;
}

void Proposer::start_ballot(const Configuration& record, Configuration successor,
                            const std::optional<Member>& self, QuorumRule rule) {
  check_successor(record, successor);
  const bool is_first_ballot = phase_ == Phase::kIdle || record.get_id() > record_.get_id();
  HOLDFAST_CHECK(is_first_ballot || record.get_id() == record_.get_id());
  if (is_first_ballot) highest_ballot_ = {};
  const bool owns_round_zero = is_first_ballot && self == record.primary;
  phase_ = owns_round_zero ? Phase::kAccepting : Phase::kPreparing;
  rule_ = rule;
  record_ = record;
  ballot_ = {owns_round_zero ? 0 : highest_ballot_.round + 1, proposer_id_};
  highest_ballot_ = ballot_;
  successor_ = std::move(successor);
  successor_ballot_.reset();
  answers_.clear();
}

void Proposer::handle_vote(const std::string& node_name, const Vote& vote) {
  const VoterState& state = vote.state;
  if (phase_ == Phase::kIdle || phase_ == Phase::kChosen ||
      state.record.get_id() != record_.get_id()) {
    return;
  }
  highest_ballot_ = std::max(highest_ballot_, state.promised_ballot);
  const std::optional<Proposal>& accepted = state.accepted_proposal;
  if (phase_ == Phase::kPreparing) {
    if (state.promised_ballot != ballot_) return;
    if (accepted && accepted->ballot > successor_ballot_) {
      successor_ = accepted->successor;
      successor_ballot_ = accepted->ballot;
    }
  } else if (!accepted || accepted->ballot != ballot_) {
    return;
  }
  answers_.try_emplace(node_name, vote.continuity_id, state.is_empty());
  if (!is_quorum(record_, answers_, rule_)) return;
  phase_ = phase_ == Phase::kPreparing ? Phase::kAccepting : Phase::kChosen;
  answers_.clear();
}

VoteRequest Proposer::get_request() const {
  return {record_.get_id(), ballot_,
          phase_ == Phase::kPreparing ? std::nullopt : std::optional(successor_)};
}

}  // namespace holdfast
