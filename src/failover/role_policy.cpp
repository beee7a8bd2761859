#include "failover/role_policy.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "failover/recovery.h"
#include "failover/site_policy.h"
#include "protocol/session_envelopes.h"

namespace holdfast {
namespace {

using namespace transition;

std::int64_t to_milliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

// Returns for how long this member gives way to a silent partner that may serve the clients better.
// Without a candidate, a wrong winner may never be able to hand over.
Duration get_delay_for_clients(const Observation& observation, const FailoverTimeouts& timeouts) {
  if (observation.partner.is_known_dead || observation.loss.partner_client_count == 0 ||
      has_possible_candidate(observation))
    return {};
  // This wait delays no statement, because it ends when a client is heard.
  if (observation.self.reachable_client_count == 0) return timeouts.no_client_delay;
  // With a spare, this wait would add to that of the search.
  if (observation.self.configuration.has_spare()) return {};
  // Among many clients, some are always starting or stopping.
  const bool has_fewer_clients =
      observation.loss.client_count <
      std::min<std::size_t>(observation.loss.partner_client_count, kMaxFastClientCount);
  if (has_fewer_clients) return timeouts.fewer_clients_delay;
  return observation.loss.has_reachable_client ? Duration{} : timeouts.unreachable_client_delay;
}

// Returns why `partner` must be replaced now.
std::optional<std::string> find_failure(const Observation& observation, const Member& partner,
                                        const FailoverTimeouts& timeouts) {
  const PartnerHealth& health = observation.partner;
  if (!is_partner_lost(health, timeouts) || !may_replace_partner(observation, timeouts)) {
    return std::nullopt;
  }
  if (health.is_known_dead) return fmt::format("node {} is dead", partner.node_name);
  if (health.silence < timeouts.failure && !health.has_missed_heartbeats) {
    return fmt::format("node {} receives nothing from this node", partner.node_name);
  }
  return fmt::format("node {} has been silent for {} ms", partner.node_name,
                     to_milliseconds(health.silence));
}

// A stalled disk counts only if the other member's works. If they share a disk, replacing one
// member would gain nothing.
bool is_only_stalled_disk(Duration wait_time, Duration other_wait_time,
                          const FailoverTimeouts& timeouts) {
  return wait_time > timeouts.disk && other_wait_time < timeouts.working_disk;
}

// Returns `step` once it can name a candidate, or may do without one.
Transition select_after_search(Transition step, const Observation& observation,
                               const FailoverTimeouts& timeouts) {
  if (observation.search.has_candidate || may_become_single_member(observation, timeouts))
    return step;
  return SeekCandidate{};
}

// Returns why the primary cannot keep `mirror`.
std::optional<std::string> find_eviction_cause(const Observation& observation, const Member& mirror,
                                               const FailoverTimeouts& timeouts) {
  if (auto cause = find_failure(observation, mirror, timeouts)) return cause;
  const PartnerHealth& health = observation.partner;
  if (is_only_stalled_disk(health.disk_wait_time, observation.disk_wait_time, timeouts)) {
    return fmt::format("the disk of node {} has not answered for {} ms", mirror.node_name,
                       to_milliseconds(health.disk_wait_time));
  }
  const PeerStatus* peer = find_live_member(observation.live_peers, mirror);
  if (peer == nullptr || !peer->is_stopping) return std::nullopt;
  return fmt::format("node {} is stopping", mirror.node_name);
}

Transition select_as_primary(const Observation& observation, const Configuration& configuration,
                             const FailoverTimeouts& timeouts) {
  if (configuration.primary != observation.self.member) return StepDown{};
  if (configuration.has_site_role(SiteRole::kSuperseded) ||
      (configuration.has_site_role(SiteRole::kDraining) &&
       (observation.is_drained || observation.site_role_duration >= timeouts.site_drain))) {
    return DemoteSite{};
  }
  if (!configuration.get_mirror()) {
    if (observation.has_candidate) return Admit{};
    return Remain{.activity = "serving without a standby"};
  }
  if (auto cause = find_eviction_cause(observation, *configuration.get_mirror(), timeouts)) {
    return select_after_search(Evict{std::move(*cause)}, observation, timeouts);
  }
  const PartnerHealth& health = observation.partner;
  if (!is_partner_lost(health, timeouts) && health.silence < timeouts.late_message) {
    if (is_only_stalled_disk(observation.disk_wait_time, health.disk_wait_time, timeouts)) {
      return Stop{fmt::format("the disk has not answered for {} ms, which exceeds disk_timeout",
                              to_milliseconds(observation.disk_wait_time))};
    }
    if (configuration.candidate) {
      if (observation.has_candidate) return Admit{};
    } else if (observation.replacement) {
      // A standby that works is better than none.
      if (observation.search.has_candidate) return Evict{observation.replacement->cause};
      return SeekCandidate{observation.replacement->successor};
    } else if (observation.switchover_cause) {
      return HandOver{*observation.switchover_cause};
    }
  }
  if (!configuration.candidate) return Remain{.activity = "serving"};
  return Remain{.activity = "admitting node " + configuration.candidate->node_name};
}

// The primary continues if this node does not accept, so only its exit justifies serving alone.
Transition select_handover_step(const Observation& observation, const PeerStatus& primary,
                                const FailoverTimeouts& timeouts) {
  const SearchProgress& search = observation.search;
  if (search.has_candidate ||
      (primary.handover->has_no_candidate && !has_possible_candidate(observation)) ||
      (primary.is_stopping && search.follower_duration >= timeouts.lagging_candidate)) {
    return TakeOver{primary.handover->cause};
  }
  return SeekCandidate{primary.handover->successor.value_or(primary.member)};
}

// For a standby or a candidate.
Transition select_as_mirror(const Observation& observation, const Configuration& configuration,
                            const FailoverTimeouts& timeouts) {
  const PeerStatus& self = observation.self;
  // Until it learned of this record, a candidate may have followed the primary's former partner.
  if (configuration.candidate && !self.has_volatile_state) {
    return StopServing{"it has lost the sessions while following another node"};
  }
  if (observation.source && observation.source != configuration.primary) {
    return Follow{configuration.primary, self.log.end_position.lsn};
  }
  if (auto cause = find_failure(observation, configuration.primary, timeouts)) {
    return select_after_search(TakeOver{std::move(*cause)}, observation, timeouts);
  }
  const PeerStatus* primary = find_live_member(observation.live_peers, configuration.primary);
  if (primary != nullptr && primary->handover && primary->handover->epoch == configuration.epoch) {
    return select_handover_step(observation, *primary, timeouts);
  }
  if (primary != nullptr && primary->requests_takeover &&
      primary->configuration.epoch == configuration.epoch &&
      observation.disk_wait_time < timeouts.working_disk) {
    return select_after_search(
        TakeOver{fmt::format("node {} cannot change the record", primary->member.node_name)},
        observation, timeouts);
  }
  return Remain{.activity = "mirroring node " + configuration.primary.node_name};
}

// Returns why the record of `self` no longer permits it to serve or to follow.
std::optional<std::string> find_exclusion_cause(const PeerStatus& self) {
  if (self.forced_epoch > self.configuration.forced_epoch)
    return fmt::format("a node was promoted by force in epoch {}", to_integer(self.forced_epoch));
  if (self.configuration.is_deleted) return "the pair is deleted";
  if (!self.configuration.has_data_node(self.member.node_name))
    return "this node has left the pair";
  return std::nullopt;
}

}  // namespace

Transition select_transition(const Observation& observation, const FailoverTimeouts& timeouts) {
  const PeerStatus& self = observation.self;
  const Configuration& configuration = self.configuration;
  const bool is_mirror = configuration.get_mirror() == self.member;
  if (std::optional<std::string> cause = find_exclusion_cause(self)) {
    if (self.is_primary || is_mirror) return StopServing{std::move(*cause)};
    if (self.is_promotion_overdue) {
      return Remain{.activity =
                        "the record of a forced promotion has not arrived; start the promoted "
                        "node, or repeat `holdfast promote`",
                    .operator_action = OperatorAction::kPromote};
    }
    return Remain{.activity = "waiting for another record, because " + *cause, .is_waiting = true};
  }
  if (configuration.epoch == Epoch{} && !configuration.is_replica())
    return select_for_new_pair(observation, timeouts);
  if (self.log.condition == DataCondition::kIntact && self.log.data_id != configuration.data_id &&
      configuration.data_id != DataId{}) {
    return Stop{fmt::format(
        "the data directory belongs to another cluster: its data id is {}, but the pair's is {}",
        to_integer(self.log.data_id), to_integer(configuration.data_id))};
  }
  if (configuration.is_replica()) return select_for_replica(observation, timeouts);
  if (auto step = check_member_log(self, configuration)) return std::move(*step);
  if (self.is_primary) return select_as_primary(observation, configuration, timeouts);
  if (is_mirror) return select_as_mirror(observation, configuration, timeouts);
  return select_without_role(observation, configuration, timeouts);
}

// This node may be the failing one, and the pair cannot survive the loss of its only member. So a
// node that could not admit a standby gives its partner time to act first (journal/fencing.md).
bool may_replace_partner(const Observation& observation, const FailoverTimeouts& timeouts) {
  const PartnerHealth& health = observation.partner;
  const PartnerLoss& loss = observation.loss;
  if (health.has_restarted) return true;
  if (loss.duration < get_delay_for_clients(observation, timeouts)) {
    return false;
  }
  // A node that loses one partner after another is the likely cause. So is one whose link has had
  // delays, because a lossy link passes the probe now and then.
  const bool is_suspect = loss.link_rating == LinkRating::kWorse || loss.is_primary_preferred ||
                          (loss.is_repeated && !has_possible_candidate(observation));
  if (loss.has_reached_third_node &&
      (health.is_known_dead || (loss.has_synced_disk && !is_suspect))) {
    return true;
  }
  if (health.is_known_dead) return loss.duration >= timeouts.dead_partner_delay;
  return loss.duration >=
         timeouts.suspect_member_delay +
             (loss.has_reachable_client ? Duration{} : timeouts.unreachable_client_delay);
}

bool can_become_candidate(const PeerStatus& spare, const PeerStatus& member) {
  return spare.has_volatile_state && !spare.is_primary && !spare.is_stopping &&
         spare.log.data_id == member.log.data_id &&
         spare.log.end_position.lsn >= member.log.base_lsn &&
         member.log.contains_position(spare.log.end_position);
}

bool has_possible_candidate(const Observation& observation) {
  const Configuration& configuration = observation.self.configuration;
  return std::ranges::any_of(observation.live_peers, [&](const PeerStatus& peer) {
    return peer.member != configuration.get_mirror() &&
           can_become_candidate(peer, observation.self);
  });
}

// A spare that follows but lags is waited for less long than a partner that reaches no spare waits.
// If no spare even connects, this node may be the faulty one, and its partner gets time to win.
bool may_become_single_member(const Observation& observation, const FailoverTimeouts& timeouts) {
  const SearchProgress& search = observation.search;
  const bool is_partner_dead = observation.partner.is_known_dead;
  const bool may_have_lossy_link = observation.self.configuration.has_spare() &&
                                   observation.loss.link_rating != LinkRating::kGood;
  // The search starts when a quorum answers, which the same fault may delay for both members.
  if (may_have_lossy_link && !is_partner_dead)
    return search.duration >= timeouts.candidate_on_lossy_link;
  if (!has_possible_candidate(observation)) return true;
  if (search.follower_duration) return search.follower_duration >= timeouts.lagging_candidate;
  return search.duration >=
         (is_partner_dead ? timeouts.candidate_after_death : timeouts.absent_candidate);
}

const PeerStatus* find_live_member(const std::vector<PeerStatus>& live_peers,
                                   const Member& member) {
  const auto peer = std::ranges::find(live_peers, member, &PeerStatus::member);
  return peer == live_peers.end() ? nullptr : &*peer;
}

}  // namespace holdfast
