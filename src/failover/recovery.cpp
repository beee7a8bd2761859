#include "failover/recovery.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "failover/membership_protocol.h"

namespace holdfast {
namespace {

using namespace transition;

constexpr std::uint64_t kSkippedEpochRange = 1'000'000'000;

Remain wait_for(std::string activity) {
  return {.activity = std::move(activity), .is_waiting = true};
}

Remain wait_for_operator(std::string activity, OperatorAction action = OperatorAction::kPromote) {
  return {.activity = std::move(activity), .is_waiting = true, .operator_action = action};
}

// The record of a node that has just started may be old. A quorum knows any later one.
std::optional<Remain> check_quorum(const Observation& observation,
                                   const FailoverTimeouts& timeouts) {
  if (observation.quorum == QuorumState::kReachable) return std::nullopt;
  return wait_for_quorum(observation.uptime < timeouts.silent_witness ? QuorumState::kUnreachable
                                                                      : observation.quorum);
}

Remain wait_for_partner(const Member& partner) {
  return wait_for(
      fmt::format("waiting for node {} to continue alone or to restart", partner.node_name));
}

// A confirmation does not replace the log of a member.
Remain wait_for_absent_partner(const Observation& observation, const Member& partner,
                               const FailoverTimeouts& timeouts) {
  const bool has_operator =
      observation.quorum == QuorumState::kUnconfirmedMajority || observation.is_recovery_confirmed;
  if (observation.uptime < (has_operator ? timeouts.silent_witness : timeouts.opening_witness))
    return wait_for_partner(partner);
  return wait_for_operator(wait_for_partner(partner).activity + "; it does not answer");
}

bool is_corrupt(const LogDescription& log) {
  return log.condition == DataCondition::kCorrupt || log.condition == DataCondition::kLogOnly;
}

// With this start position the pair has never had a standby, and so has committed nothing.
bool is_new_pair(const Configuration& configuration) {
  return configuration.start_position == Position{};
}

Remain refuse_recovery(std::string_view cause) {
  return wait_for_operator(fmt::format("cannot recover: {}; see `holdfast promote`", cause));
}

Remain refuse_source(const PeerStatus& source, Position commit_position) {
  return wait_for_operator(
      fmt::format("cannot follow node {}: it lacks the commit at {}; see `holdfast promote`",
                  source.member.node_name, format_position(commit_position)));
}

std::string describe_missing_commit(const PeerStatus& node) {
  const WitnessedCommit commit =
      std::ranges::max(node.missing_commits, {}, &WitnessedCommit::get_rank);
  return fmt::format("the log ends at {} without the commit at {}, which {} has seen",
                     format_position(node.log.end_position), format_position(commit.position),
                     commit.witness);
}

// Returns the evidence that the pair has had a later record, if several disks are old. A log that
// satisfies this record may then lack commits.
std::optional<std::string> find_later_epoch(const Observation& observation,
                                            const Configuration& configuration) {
  const auto describe_evidence = [&](const std::string& evidence) {
    return fmt::format("the voters have the record of epoch {}, which is older than {}",
                       to_integer(configuration.epoch), evidence);
  };
  if (is_record_outdated(configuration, observation.self.log))
    return describe_evidence("this node's log");
  for (const PeerStatus& peer : observation.live_peers) {
    if (is_record_outdated(configuration, peer.log)) {
      return describe_evidence("the log of node " + peer.member.node_name);
    }
  }
  if (!configuration.standby && observation.self.witnessed_lsn > configuration.published_lsn) {
    return describe_evidence(
        fmt::format("the commit at LSN {}", to_integer(observation.self.witnessed_lsn)));
  }
  return std::nullopt;
}

// Returns whether `node`, which has the name of `member`, proves that `member` no longer serves.
// The empty root directories of two file systems may have the same id.
bool has_succeeded_member(const PeerStatus& node, const Member& member) {
  const ExclusiveResources& held = node.member.resources;
  return member.resources == ExclusiveResources{} || has_same_socket(held, member.resources) ||
         (held.directory_id == member.resources.directory_id &&
          !held.has_other_hardware(member.resources) &&
          (held.address_id == member.resources.address_id || member.resources.address_id == 0) &&
          node.log.condition != DataCondition::kEmpty);
}

struct CopyCause {
  CoverageMark mark;
  const char* description;
};

// Returns why a node with `log` cannot continue from the WAL of `source_log`.
std::optional<CopyCause> find_copy_cause(const LogDescription& log,
                                         const LogDescription& source_log) {
  if (is_corrupt(log)) return CopyCause{CoverageMark::kCopyToCorruptNode, "the data is corrupt"};
  if (log.condition != DataCondition::kIntact) {
    return CopyCause{CoverageMark::kCopyToEmptyNode, "there is no data"};
  }
  const Lsn common_lsn = log.find_common_lsn(source_log);
  if (common_lsn < log.checkpoint_lsn) {
    return CopyCause{CoverageMark::kCopyAfterDivergedCheckpoint,
                     "the checkpoint is not in that node's history"};
  }
  if (common_lsn < source_log.base_lsn) {
    return CopyCause{CoverageMark::kCopyAfterWalRecycling, "that node no longer has the WAL"};
  }
  return std::nullopt;
}

// Precondition: the log of `source` does not end in an older epoch than this node's.
Transition select_catch_up(const Observation& observation, const PeerStatus& source) {
  const LogDescription& log = observation.self.log;
  if (observation.source == source.member) {
    return Remain{.activity = "following node " + source.member.node_name,
                  .is_waiting = !source.is_primary};
  }
  const Configuration& configuration = observation.self.configuration;
  if (is_binding({log.data_id, log.get_published_position()}, configuration) &&
      log.has_diverged_commits(source.log)) {
    return refuse_source(source, log.get_published_position());
  }
  // The log may have the last copy of a commit, without the record of its publication.
  if (const Position commit = observation.voter_commit;
      is_binding({log.data_id, commit}, configuration) && log.contains_position(commit) &&
      log.find_common_lsn(source.log) < commit.lsn && source.log.lacks_position(commit)) {
    return refuse_source(source, commit);
  }
  if (const auto commit = find_bypassed_commit(log, observation.self.member.node_name, source.log);
      commit && is_binding(*commit, configuration)) {
    return refuse_source(source, commit->position);
  }
  if (is_superseded(log, source.log, configuration.forced_epoch)) {
    return CopyData{
        source.member, CoverageMark::kCopyAfterForcedPromotion,
        is_corrupt(log) ? "the data is corrupt" : "a forced promotion has replaced its history",
        true};
  }
  if (auto cause = find_copy_cause(log, source.log)) {
    return CopyData{source.member, cause->mark, cause->description};
  }
  return Follow{source.member, log.find_common_lsn(source.log)};
}

// Returns whether a node with `log` would gain commits from the log of corrupt data.
bool can_salvage_log(const LogDescription& log, const LogDescription& source_log) {
  return source_log.condition == DataCondition::kLogOnly && source_log.data_id == log.data_id &&
         log.end_position <= source_log.end_position && !find_copy_cause(log, source_log);
}

// Returns the member that this spare follows in order to become its candidate, or null. If both
// ask, it stays with one whose stream works in both directions. Its log is never truncated for a
// member that is not yet the primary, because the other member may have named it meanwhile.
const PeerStatus* find_seeking_member(const Observation& observation,
                                      const Configuration& configuration,
                                      const FailoverTimeouts& timeouts) {
  if (!configuration.get_mirror()) return nullptr;
  const PeerStatus* chosen_member = nullptr;
  for (const Member& member : {configuration.primary, *configuration.get_mirror()}) {
    const PeerStatus* peer = find_live_member(observation.live_peers, member);
    if (peer == nullptr || !peer->is_seeking_candidate) continue;
    if (observation.source == member) {
      const PartnerHealth& health = observation.partner;
      if (std::max(health.silence, health.reported_silence) < timeouts.failure) return peer;
      if (chosen_member == nullptr) chosen_member = peer;
    } else if (can_become_candidate(observation.self, *peer) &&
               (chosen_member == nullptr || observation.source == chosen_member->member)) {
      chosen_member = peer;
    }
  }
  return chosen_member;
}

Transition select_as_spare(const Observation& observation, const Configuration& configuration,
                           const FailoverTimeouts& timeouts) {
  const Position end_position = observation.self.log.end_position;
  if (const PeerStatus* member = find_seeking_member(observation, configuration, timeouts)) {
    if (observation.source != member->member) return Follow{member->member, end_position.lsn};
    return select_catch_up(observation, *member);
  }
  // The first frames of a takeover may arrive before its record.
  if (observation.source && observation.source == configuration.get_mirror() &&
      end_position.epoch > configuration.epoch) {
    return wait_for("waiting for the record of the takeover");
  }
  const PeerStatus* primary = find_node(observation.live_peers, configuration.primary.node_name);
  if (primary != nullptr && can_salvage_log(observation.self.log, primary->log)) {
    return select_catch_up(observation, *primary);
  }
  if (primary == nullptr || primary->member != configuration.primary || !primary->is_primary ||
      (observation.source != primary->member &&
       primary->log.end_position.epoch < observation.self.log.end_position.epoch)) {
    if (is_record_outdated(configuration, observation.self.log)) {
      return refuse_recovery(*find_later_epoch(observation, configuration));
    }
    return wait_for("waiting for a primary");
  }
  return select_catch_up(observation, *primary);
}

bool has_published_commits(const LogDescription& log, const Configuration& configuration) {
  return log.condition == DataCondition::kIntact && covers_published_commits(log, configuration);
}

// A repair may replace the member's log, so the source must have the commits on disk.
bool can_repair_member(const PeerStatus& peer, const Configuration& configuration) {
  return !peer.is_primary && has_published_commits(peer.log, configuration) &&
         peer.log.durable_lsn >= configuration.published_lsn;
}

bool has_examined_all_peers(const Observation& observation) {
  const auto examined_count =
      std::ranges::count_if(observation.live_peers, [](const PeerStatus& peer) {
        return !peer.is_primary && peer.log.condition != DataCondition::kClosed;
      });
  return std::cmp_greater_equal(examined_count + 1,
                                observation.self.configuration.count_data_nodes());
}

bool is_awaiting_witnesses(const Observation& observation, const FailoverTimeouts& timeouts) {
  if (has_examined_all_peers(observation) && !observation.is_witness_pending)
    return observation.uptime < timeouts.client_witness;
  const bool is_any_opening = std::ranges::any_of(
      observation.live_peers,
      [](const PeerStatus& peer) { return peer.log.condition == DataCondition::kClosed; });
  return observation.uptime < (is_any_opening ? timeouts.opening_witness : timeouts.silent_witness);
}

bool has_rebooted(const PeerStatus& node, const Member& member) {
  return node.member.continuity_id != member.continuity_id;
}

// For a recovery after every member has rebooted. Any other data node may have been promoted by
// force while they were powered off, and may be the only witness that their disks are old.
std::optional<Remain> check_other_data_nodes(const Observation& observation) {
  const Configuration& record = observation.self.configuration;
  if (observation.is_recovery_confirmed) return std::nullopt;
  // Otherwise a node without a vote was added, and has never answered.
  const bool may_have_data_without_vote = record.version == 0 || record.forced_epoch != Epoch{};
  for (const Voter& voter : record.voters) {
    const PeerStatus* peer = find_node(observation.live_peers, voter.node_name);
    if (voter.is_arbiter || voter.node_name == observation.self.member.node_name ||
        (!voter.has_vote() && !may_have_data_without_vote) ||
        (peer != nullptr && peer->log.condition != DataCondition::kClosed)) {
      continue;
    }
    return wait_for_operator(
        fmt::format("the members have rebooted; waiting for node {}, which may have later commits",
                    voter.node_name),
        OperatorAction::kConfirmRecovery);
  }
  return std::nullopt;
}

// For a recovery after the primary and `standby_name` have rebooted, whose disks have `generation`.
// Two members commit without a witness, so their disks count as current only if another voter has
// synced as recently as they have. After a member's orderly exit, commits need a successor of the
// record, which a voter that answers knows unless the members and the absent ones are a majority.
std::optional<Remain> check_generation(const Observation& observation,
                                       const DiskGeneration& generation,
                                       const std::string& standby_name) {
  const Configuration& record = observation.self.configuration;
  const auto entry = observation.generation_witnesses.find(standby_name);
  if (observation.is_recovery_confirmed || entry == observation.generation_witnesses.end())
    return std::nullopt;
  const GenerationWitnesses& witnesses = entry->second;
  const auto vote_count = std::ranges::count_if(record.voters, &Voter::has_vote);
  if (record.primary.resources == ExclusiveResources{} &&
      std::cmp_less_equal(2 * (2 + witnesses.unheard_count), vote_count))
    return std::nullopt;
  const std::uint64_t number = generation.get_number(record.epoch);
  if (number < witnesses.number) {
    return wait_for_operator(kOldDiskActivity, OperatorAction::kConfirmRecovery);
  }
  // The voters that answer had stopped earlier, so an absent one may be the only witness.
  if (number > witnesses.number + 1 && witnesses.unheard_count > 0 && !generation.is_unwitnessed) {
    return wait_for_operator(
        "the members have rebooted; waiting for the voter that can show that their disks are "
        "current",
        OperatorAction::kConfirmRecovery);
  }
  if (number == witnesses.number || !generation.is_unwitnessed) return std::nullopt;
  return wait_for_operator(
      "the members have rebooted, and no other voter ran long enough to show that their disks are "
      "current",
      OperatorAction::kConfirmRecovery);
}

std::optional<Remain> check_member_generations(const Observation& observation,
                                               const PeerStatus& partner) {
  const Configuration& record = observation.self.configuration;
  const DiskGeneration& own_generation = observation.self.generation;
  const bool is_partner_later = partner.generation.is_later_than(own_generation, record.epoch);
  return check_generation(observation, is_partner_later ? partner.generation : own_generation,
                          record.standby->node_name);
}

// For a recovery after the only member has rebooted. If it has an old disk, it may since have
// admitted another data node with an old disk, by the votes of such nodes and of absent voters.
// That node's generation proves nothing, because any voter passes one on to a node that is no
// member.
std::optional<Remain> check_only_member_generation(const Observation& observation) {
  const Configuration& record = observation.self.configuration;
  std::vector<std::string> rebooted_names;
  std::size_t unheard_count = 0;
  for (const auto& [node_name, witnesses] : observation.generation_witnesses) {
    const PeerStatus* peer = find_node(observation.live_peers, node_name);
    if (peer != nullptr &&
        peer->member.continuity_id != record.find_voter(node_name)->continuity_id)
      rebooted_names.push_back(node_name);
    unheard_count = std::max(unheard_count, witnesses.unheard_count);
  }
  const auto vote_count = std::ranges::count_if(record.voters, &Voter::has_vote);
  if (std::cmp_less_equal(2 * (1 + rebooted_names.size() + unheard_count), vote_count))
    return std::nullopt;
  for (const std::string& node_name : rebooted_names) {
    if (auto remain = check_generation(observation, observation.self.generation, node_name))
      return remain;
  }
  return std::nullopt;
}

// Returns whether this node is the former primary, and its former standby reaches a quorum under
// the same record. It may then catch up from that node without a quorum of its own.
bool can_rely_on_standby(const Observation& observation, const Configuration& configuration) {
  if (!configuration.standby ||
      configuration.primary.node_name != observation.self.member.node_name)
    return false;
  const PeerStatus* peer = find_node(observation.live_peers, configuration.standby->node_name);
  return peer != nullptr && peer->member != *configuration.standby &&
         peer->configuration == configuration && peer->quorum == QuorumState::kReachable;
}

Remain wait_for_witnesses() {
  return wait_for("waiting for nodes and clients that may have seen later commits");
}

// No node can repair this one yet. A node with intact pages may get the missing commits from here.
Transition select_with_corrupt_data(const Observation& observation,
                                    const Configuration& configuration) {
  const LogDescription& log = observation.self.log;
  for (const PeerStatus& peer : observation.live_peers) {
    if (has_published_commits(peer.log, configuration) ||
        (covers_published_commits(log, configuration) && can_salvage_log(peer.log, log))) {
      return wait_for(
          fmt::format("waiting for node {} to have every commit on disk", peer.member.node_name));
    }
  }
  if (!has_examined_all_peers(observation)) {
    return wait_for_operator(
        "cannot recover: this node is the only member and has damaged files; waiting for a node "
        "that has every commit");
  }
  return Stop{"the data is corrupt, and no other node has every commit"};
}

// A candidate that is running takes over with the sessions, which a recovery would end.
bool is_awaiting_candidate(const Observation& observation, const Member& candidate,
                           const FailoverTimeouts& timeouts) {
  const PeerStatus* peer = find_node(observation.live_peers, candidate.node_name);
  return peer != nullptr ? peer->member == candidate
                         : observation.uptime < timeouts.opening_witness;
}

Transition select_single_member_recovery(const Observation& observation,
                                         const Configuration& configuration,
                                         const FailoverTimeouts& timeouts) {
  const LogDescription& log = observation.self.log;
  if (configuration.candidate &&
      is_awaiting_candidate(observation, *configuration.candidate, timeouts)) {
    return wait_for_partner(*configuration.candidate);
  }
  if (observation.can_open_log) return OpenLog{};
  if (const auto cause = find_later_epoch(observation, configuration))
    return refuse_recovery(*cause);
  if (!is_new_pair(configuration) &&
      !has_succeeded_member(observation.self, configuration.primary)) {
    return refuse_recovery(
        "the only member had this node's name but another machine, data directory or peer "
        "address, and may still be running");
  }
  if (has_published_commits(log, configuration)) {
    if (!observation.self.missing_commits.empty())
      return refuse_recovery(describe_missing_commit(observation.self));
    // A forced promotion has already examined the nodes.
    if (configuration.epoch != configuration.forced_epoch &&
        is_awaiting_witnesses(observation, timeouts))
      return wait_for_witnesses();
    if (has_rebooted(observation.self, configuration.primary)) {
      if (auto remain = check_other_data_nodes(observation)) return std::move(*remain);
      if (auto remain = check_only_member_generation(observation)) return std::move(*remain);
    }
    return Recover{configuration.published_lsn};
  }
  for (const PeerStatus& peer : observation.live_peers) {
    if (can_repair_member(peer, configuration)) return select_catch_up(observation, peer);
  }
  if (is_corrupt(log)) return select_with_corrupt_data(observation, configuration);
  if (is_new_pair(configuration)) return CreateData{};
  return wait_for_operator(fmt::format(
      "cannot recover: this node is the only member, and its log ends at {} without position {}",
      format_position(log.end_position), format_position(configuration.start_position)));
}

// Returns the node whose log extends furthest beyond `end_position` in the stream that the members
// last shared. Only a later record could have voided a commit in it, and that fails the recovery.
const PeerStatus* find_longest_log(const Observation& observation,
                                   const Configuration& configuration, Position end_position) {
  const PeerStatus* longest = nullptr;
  for (const PeerStatus& peer : observation.live_peers) {
    if (peer.log.condition == DataCondition::kIntact && peer.log.data_id == configuration.data_id &&
        peer.log.end_position.epoch == configuration.start_position.epoch &&
        peer.log.end_position > end_position) {
      longest = &peer;
      end_position = peer.log.end_position;
    }
  }
  return longest;
}

// Both members copy the longest log, which is a spare's if both have lost the ends of theirs. The
// former primary then recovers, whichever log it had, or the former standby if only that reaches a
// quorum. The voters choose at most one of them.
Transition select_pair_recovery(const Observation& observation, const Configuration& configuration,
                                const FailoverTimeouts& timeouts) {
  if (const auto cause = find_later_epoch(observation, configuration))
    return refuse_recovery(*cause);
  const bool was_primary = configuration.primary.node_name == observation.self.member.node_name;
  const Member& own_member = was_primary ? configuration.primary : *configuration.standby;
  const Member& partner = was_primary ? *configuration.standby : configuration.primary;
  const PeerStatus* peer = find_node(observation.live_peers, partner.node_name);
  const LogDescription& log = observation.self.log;
  // A rename restarts the replicas. This process has held its disk since it was a member, so its
  // log has every commit. A partner that answers may still have a stalled disk or reach no quorum.
  if ((peer == nullptr || peer->member != partner) && observation.detached_member == own_member &&
      observation.uptime >= timeouts.partner_after_rename &&
      log.condition == DataCondition::kIntact &&
      log.contains_position(configuration.start_position) &&
      observation.self.missing_commits.empty()) {
    return Recover{log.end_position.lsn};
  }
  if (peer == nullptr) return wait_for_absent_partner(observation, partner, timeouts);
  if (peer->member == partner || peer->configuration != configuration ||
      peer->log.condition == DataCondition::kClosed) {
    return wait_for_partner(partner);
  }
  // A stale record that named one member can make a corrupt node open its log. It is behind anyway.
  const bool is_behind =
      peer->log.condition == DataCondition::kIntact &&
      (log.condition != DataCondition::kIntact || log.end_position < peer->log.end_position);
  const LogDescription& longer_log = is_behind ? peer->log : log;
  if (longer_log.condition != DataCondition::kIntact ||
      !longer_log.contains_position(configuration.start_position)) {
    return wait_for_operator(fmt::format(
        "cannot recover: the longer log of the two members ends at {} without position {}",
        format_position(longer_log.end_position), format_position(configuration.start_position)));
  }
  if (const auto* spare = find_longest_log(observation, configuration, longer_log.end_position)) {
    return select_catch_up(observation, *spare);
  }
  if (is_behind) return select_catch_up(observation, *peer);
  if (!observation.self.missing_commits.empty()) {
    return refuse_recovery(describe_missing_commit(observation.self));
  }
  // One member that has ended fences the other.
  if (!has_succeeded_member(*peer, partner) &&
      !has_succeeded_member(observation.self, own_member)) {
    return refuse_recovery(
        "both members had other machines, data directories or peer addresses, and may still be "
        "running");
  }
  if (is_awaiting_witnesses(observation, timeouts)) return wait_for_witnesses();
  if (has_rebooted(observation.self, own_member) && has_rebooted(*peer, partner)) {
    if (auto remain = check_other_data_nodes(observation)) return std::move(*remain);
    if (auto remain = check_member_generations(observation, *peer)) return std::move(*remain);
  }
  const bool is_primary_without_quorum = peer->quorum == QuorumState::kUnreachable ||
                                         peer->quorum == QuorumState::kUnconfirmedMajority;
  const bool is_proposer = was_primary || (is_primary_without_quorum &&
                                           observation.uptime >= timeouts.primary_without_quorum);
  if (is_proposer && peer->log.end_position == log.end_position &&
      peer->log.durable_lsn >= log.end_position.lsn) {
    return Recover{log.end_position.lsn};
  }
  return Remain{.activity = "recovering together with node " + partner.node_name,
                .is_waiting = true,
                .mark = CoverageMark::kRecoveryWaitsForPartner};
}

}  // namespace

const PeerStatus* find_node(const std::vector<PeerStatus>& nodes, const std::string& node_name) {
  const auto node = std::ranges::find_if(
      nodes, [&](const PeerStatus& status) { return status.member.node_name == node_name; });
  return node == nodes.end() ? nullptr : &*node;
}

Remain wait_for_quorum(QuorumState state) {
  if (state != QuorumState::kUnconfirmedMajority)
    return wait_for("waiting for a quorum of the voters");
  return wait_for_operator(
      "waiting for one more voter, because voters have rebooted and may have old disks",
      OperatorAction::kConfirmRecovery);
}

Transition select_for_new_pair(const Observation& observation, const FailoverTimeouts& timeouts) {
  if (auto remain = check_quorum(observation, timeouts)) return std::move(*remain);
  // Beside restored data, only its node creates the pair.
  const auto is_new = [&own_log = observation.self.log](const PeerStatus& node) {
    return node.log.condition == DataCondition::kEmpty ||
           (node.log.is_newly_restored() && node.log.data_id == own_log.data_id);
  };
  if (!is_new(observation.self))
    return refuse_recovery("this node has data, but the voters have the record of a new pair");
  if (!std::ranges::all_of(observation.live_peers, is_new)) {
    return wait_for("waiting for the pair's record, because another node may have data");
  }
  // A silent node may have the pair's data.
  if (!has_examined_all_peers(observation)) return wait_for("waiting for every node of a new pair");
  return Bootstrap{};
}

Transition select_without_role(const Observation& observation, const Configuration& configuration,
                               const FailoverTimeouts& timeouts) {
  if (observation.quorum == QuorumState::kRejected)
    return wait_for("waiting, because a voter hears another running node with this node's name");
  // A record that names this node but gives it no role refers to an earlier incarnation.
  const std::string& node_name = observation.self.member.node_name;
  if (configuration.primary.node_name != node_name &&
      (!configuration.standby || configuration.standby->node_name != node_name)) {
    return select_as_spare(observation, configuration, timeouts);
  }
  if (observation.quorum == QuorumState::kUnconfirmedMajority && configuration.standby &&
      !observation.detached_member) {
    const Member& partner = configuration.primary.node_name == node_name ? *configuration.standby
                                                                         : configuration.primary;
    if (find_node(observation.live_peers, partner.node_name) == nullptr)
      return wait_for_absent_partner(observation, partner, timeouts);
  }
  if (auto remain = check_quorum(observation, timeouts)) {
    if (can_rely_on_standby(observation, configuration)) {
      Transition step = select_pair_recovery(observation, configuration, timeouts);
      if (is_one_of<Follow, CopyData>(step)) return step;
    }
    return std::move(*remain);
  }
  return configuration.standby
             ? select_pair_recovery(observation, configuration, timeouts)
             : select_single_member_recovery(observation, configuration, timeouts);
}

std::optional<StopServing> check_member_log(const PeerStatus& self,
                                            const Configuration& configuration) {
  const bool has_role = self.is_primary ? configuration.primary == self.member
                                        : configuration.get_mirror() == self.member;
  if (!has_role || self.missing_commits.empty()) return std::nullopt;
  return StopServing{describe_missing_commit(self)};
}

bool is_superseded(const LogDescription& log, const LogDescription& source_log,
                   Epoch forced_epoch) {
  if (log.condition == DataCondition::kEmpty || log.end_position.epoch >= forced_epoch)
    return false;
  return is_corrupt(log) || log.find_common_lsn(source_log) < log.end_position.lsn;
}

bool has_published_position(const LogDescription& log, const Configuration& configuration) {
  return (configuration.published_epoch != Epoch{} || configuration.published_lsn == Lsn{}) &&
         log.contains_position(configuration.get_published_position());
}

// Nothing commits without a standby, so every acknowledged commit is at or before published_lsn. A
// log that ends in the epoch of the start position is a prefix or an extension of the member's. An
// older log that has published more is one that a forced promotion gave up.
bool covers_published_commits(const LogDescription& log, const Configuration& configuration) {
  return log.data_id == configuration.data_id &&
         (log.contains_position(configuration.start_position) ||
          (log.end_position.epoch == configuration.start_position.epoch &&
           log.end_position.lsn >= configuration.published_lsn) ||
          (has_published_position(log, configuration) &&
           log.published_lsn <= configuration.published_lsn));
}

Epoch choose_unused_epoch(const Configuration& current, Random& random) {
  const Epoch next_epoch = get_successor(current.epoch);
  if (is_new_pair(current)) return next_epoch;
  return Epoch{to_integer(next_epoch) + kMinSkippedEpochCount +
               random.generate_value<std::uint64_t>() % kSkippedEpochRange};
}

// The history forgets old epochs, so an unchanged position is taken from `current`.
void set_published_epoch(Configuration& next, const Configuration& current,
                         const LogDescription& log) {
  const bool is_known =
      next.published_lsn == current.published_lsn && current.published_epoch != Epoch{};
  next.published_epoch =
      is_known ? current.published_epoch : log.history.get_position(next.published_lsn).epoch;
}

bool should_repair_only_member(const PeerStatus& self, const std::vector<PeerStatus>& live_peers) {
  if (!self.is_primary || self.configuration.standby) return false;
  const auto can_follow = [&](const PeerStatus& peer) {
    return peer.log.data_id == self.log.data_id && !find_copy_cause(peer.log, self.log);
  };
  const auto can_repair = [&](const PeerStatus& peer) {
    return can_repair_member(peer, self.configuration);
  };
  return std::ranges::none_of(live_peers, can_follow) &&
         std::ranges::any_of(live_peers, can_repair);
}

}  // namespace holdfast
