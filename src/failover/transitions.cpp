#include "failover/transitions.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "failover/recovery.h"
#include "protocol/session_envelopes.h"

namespace holdfast {
namespace {

using namespace transition;

constexpr int kLossySearchTimeoutCount = 7;
// Each leaves time for requests to several members of the store, and the first also for an
// election.
constexpr int kNoClientTimeoutCount = 12;
constexpr int kFewerClientsTimeoutCount = 4;

std::int64_t to_milliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

// Returns for how many failure timeouts this member gives way to a silent partner that may serve
// the clients better. Without a candidate, a wrong winner may never be able to hand over.
int count_timeouts_for_clients(const Observation& observation) {
  if (observation.partner.is_known_dead || observation.loss.partner_client_count == 0 ||
      has_possible_candidate(observation))
    return 0;
  // This wait delays no statement, because it ends when a client is heard.
  if (observation.self.heard_client_count == 0) return kNoClientTimeoutCount;
  // With a spare, the links are compared, and this wait would add to that of the search.
  if (observation.configured_peer_count > 1) return 0;
  // Among many clients, some are always starting or stopping.
  const bool has_fewer_clients =
      observation.loss.client_count <
      std::min<std::size_t>(observation.loss.partner_client_count, kMaxFastClientCount);
  if (has_fewer_clients) return kFewerClientsTimeoutCount;
  return observation.loss.hears_client ? 0 : 1;
}

// Returns why `partner` must be replaced now.
std::optional<std::string> find_failure(const Observation& observation, const Member& partner,
                                        const Timeouts& timeouts) {
  const PartnerHealth& health = observation.partner;
  if (!is_partner_lost(health, timeouts) || !may_replace_partner(observation, timeouts)) {
    return std::nullopt;
  }
  if (health.is_known_dead) return fmt::format("node {} is dead", partner.node_name);
  if (health.silence < timeouts.failure_timeout) {
    return fmt::format("node {} receives nothing from this node", partner.node_name);
  }
  return fmt::format("node {} has been silent for {} ms", partner.node_name,
                     to_milliseconds(health.silence));
}

// A stalled disk counts only if the other member's works. If they share a disk, replacing one
// member would gain nothing.
bool is_only_stalled_disk(Duration wait_time, Duration other_wait_time, const Timeouts& timeouts) {
  return wait_time > timeouts.disk_timeout && other_wait_time < timeouts.disk_timeout / 8;
}

// Returns `step` once it can name a candidate, or may do without one.
Transition select_after_search(Transition step, const Observation& observation,
                               const Timeouts& timeouts) {
  if (observation.search.has_candidate || may_continue_alone(observation, timeouts)) return step;
  return SeekCandidate{};
}

// Returns why the primary cannot keep `mirror`.
std::optional<std::string> find_eviction_cause(const Observation& observation, const Member& mirror,
                                               const Timeouts& timeouts) {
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
                             const Timeouts& timeouts) {
  if (configuration.primary != observation.self.member) return StepDown{};
  if (!configuration.get_mirror()) {
    if (observation.has_candidate) return Admit{};
    return Remain{.activity = "serving without a standby"};
  }
  if (auto cause = find_eviction_cause(observation, *configuration.get_mirror(), timeouts)) {
    return select_after_search(Evict{std::move(*cause)}, observation, timeouts);
  }
  const PartnerHealth& health = observation.partner;
  if (!is_partner_lost(health, timeouts) && health.silence < timeouts.failure_timeout / 2) {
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
                                const Timeouts& timeouts) {
  const SearchProgress& search = observation.search;
  if (search.has_candidate ||
      (primary.handover->has_no_candidate && !has_possible_candidate(observation)) ||
      (primary.is_stopping && search.has_follower && search.duration >= timeouts.failure_timeout)) {
    return TakeOver{primary.handover->cause};
  }
  return SeekCandidate{primary.handover->successor.value_or(primary.member)};
}

// For a standby or a candidate.
Transition select_as_mirror(const Observation& observation, const Configuration& configuration,
                            const Timeouts& timeouts) {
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
      primary->configuration->configuration.epoch == configuration.epoch &&
      observation.disk_wait_time < timeouts.disk_timeout / 8) {
    return select_after_search(
        TakeOver{fmt::format("node {} cannot write to etcd", primary->member.node_name)},
        observation, timeouts);
  }
  return Remain{.activity = "mirroring node " + configuration.primary.node_name};
}

// The node has heard of a forced promotion that its record does not include.
Transition select_as_superseded(const PeerStatus& self, bool is_mirror) {
  std::string cause =
      fmt::format("another node was promoted by force in epoch {}", to_integer(self.forced_epoch));
  if (self.is_primary || is_mirror) return StopServing{std::move(cause)};
  return Remain{.activity = "waiting for the current record, because " + cause,
                .needs_polling = true};
}

}  // namespace

Transition select_transition(const Observation& observation, const Timeouts& timeouts) {
  const PeerStatus& self = observation.self;
  if (!self.configuration) return select_without_record(observation);
  const Configuration& configuration = self.configuration->configuration;
  if (self.log.condition == DataCondition::kIntact && self.log.data_id != configuration.data_id) {
    return Stop{fmt::format(
        "the data directory belongs to another cluster: its data id is {}, but the pair's is {}",
        to_integer(self.log.data_id), to_integer(configuration.data_id))};
  }
  const bool is_mirror = configuration.get_mirror() == self.member;
  if (self.forced_epoch > configuration.forced_epoch) return select_as_superseded(self, is_mirror);
  if (auto step = check_member_log(self, configuration)) return std::move(*step);
  if (self.is_primary) return select_as_primary(observation, configuration, timeouts);
  if (is_mirror) return select_as_mirror(observation, configuration, timeouts);
  Transition step = select_without_role(observation, configuration, timeouts);
  if (std::holds_alternative<Recover>(step) && configuration.epoch == configuration.forced_epoch &&
      observation.is_fence_pending) {
    return Remain{.activity = "waiting for a replaced primary to stop", .needs_polling = true};
  }
  return step;
}

bool is_partner_lost(const PartnerHealth& health, const Timeouts& timeouts) {
  return health.is_known_dead || health.is_unreachable ||
         health.silence >= timeouts.failure_timeout;
}

// This node may be the failing one, and the pair cannot survive the loss of its only member. So a
// node that could not admit a standby gives its partner time to act first (journal/fencing.md).
bool may_replace_partner(const Observation& observation, const Timeouts& timeouts) {
  const PartnerHealth& health = observation.partner;
  const PartnerLoss& loss = observation.loss;
  if (health.has_restarted) return true;
  if (loss.duration < count_timeouts_for_clients(observation) * timeouts.failure_timeout) {
    return false;
  }
  // A node that loses one partner after another is the likely cause. So is one whose link has had
  // delays, because a lossy link passes the probe now and then.
  const bool is_suspect = loss.link_rating == LinkRating::kWorse ||
                          (loss.is_repeated && !has_possible_candidate(observation));
  if (loss.has_reached_spare && (health.is_known_dead || (loss.has_synced_disk && !is_suspect))) {
    return true;
  }
  // The shorter delay keeps the stall below 0.5 s when a member dies while the spare is down.
  const double spare_timeout_count = health.is_known_dead ? 1.5 : 2;
  double timeout_count =
      observation.configured_peer_count > 1 || loss.has_pool ? spare_timeout_count : 0;
  if (!loss.hears_client && !health.is_known_dead) ++timeout_count;
  return loss.duration >= timeout_count * timeouts.failure_timeout;
}

bool can_become_candidate(const PeerStatus& spare, const PeerStatus& member) {
  return spare.has_volatile_state && !spare.is_primary && !spare.is_stopping &&
         spare.log.data_id == member.log.data_id &&
         spare.log.end_position.lsn >= member.log.base_lsn &&
         member.log.contains_position(spare.log.end_position);
}

bool has_possible_candidate(const Observation& observation) {
  const Configuration& configuration = observation.self.configuration->configuration;
  return std::ranges::any_of(observation.live_peers, [&](const PeerStatus& peer) {
    return peer.member != configuration.get_mirror() &&
           can_become_candidate(peer, observation.self);
  });
}

// A spare that follows but lags is waited for less long than a partner that reaches no spare waits.
// If no spare even connects, this node may be the faulty one, and its partner gets time to win.
bool may_continue_alone(const Observation& observation, const Timeouts& timeouts) {
  // The search starts when the store answers, which the same fault may delay for both members.
  if (observation.loss.link_rating != LinkRating::kGood && !observation.partner.is_known_dead) {
    return observation.search.duration >= kLossySearchTimeoutCount * timeouts.failure_timeout;
  }
  if (!has_possible_candidate(observation)) return true;
  const SearchProgress& search = observation.search;
  int timeout_count = observation.partner.is_known_dead ? 2 : 4;
  if (search.has_follower) timeout_count = 1;
  return search.duration >= timeout_count * timeouts.failure_timeout;
}

const PeerStatus* find_live_member(const std::vector<PeerStatus>& live_peers,
                                   const Member& member) {
  const auto peer = std::ranges::find(live_peers, member, &PeerStatus::member);
  return peer == live_peers.end() ? nullptr : &*peer;
}

// Frames after the start position are volatile, and a recovery may reuse their LSNs. An unclamped
// published_lsn would then cover commit records that did not exist when it was chosen.
Configuration make_solo_configuration(const Configuration& current, const Member& primary,
                                      Position start_position, Lsn published_lsn) {
  return {.epoch = get_successor(current.epoch),
          .data_id = current.data_id,
          .primary = primary,
          .start_position = start_position,
          .published_lsn = std::min(published_lsn, start_position.lsn),
          .forced_epoch = current.forced_epoch,
          .voided_epoch = current.voided_epoch,
          .node_names = current.node_names,
          .notice_key = current.notice_key};
}

Configuration make_pair_configuration(const Configuration& current, const Member& standby,
                                      Position barrier) {
  Configuration next = current;
  next.epoch = get_successor(current.epoch);
  next.standby = standby;
  next.candidate.reset();
  next.start_position = barrier;
  return next;
}

}  // namespace holdfast
