#include "failover/switchover_policy.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "failover/recovery.h"
#include "failover/role_policy.h"
#include "protocol/session_envelopes.h"

namespace holdfast {
namespace {

constexpr const char* kRequestCause = "a switchover was requested";
constexpr Duration kSpaceResignationInterval = std::chrono::minutes(1);
// After a partition heals, a client's connections return up to its silence_timeout (1 s) apart.
constexpr Duration kMaxReconnectionSpread = std::chrono::milliseconds(1500);

// Less than the time after which the sessions of a client that the primary does not hear end.
constexpr Duration kUnreliableDeficitTime = std::chrono::seconds(6);
constexpr Duration kHandoverMemoryTime = std::chrono::minutes(10);
constexpr Duration kMaxDeficitGap = std::chrono::seconds(3);

// Among many clients, some are always starting or stopping.
bool is_count_higher(std::uint32_t client_count, std::uint32_t primary_client_count) {
  const unsigned factor = client_count > kMaxFastClientCount ? 2 : 1;
  return client_count > factor * primary_client_count;
}

}  // namespace

void SwitchoverPolicy::request_switchover(Epoch epoch) {
  requested_epoch_ = epoch;
  cause_ = kRequestCause;
  context_.role_event.notify_all();
}

void SwitchoverPolicy::start_stopping() {
  is_stopping_ = true;
  warming_deadline_ = context_.loop.get_time() + context_.options.shutdown_timeout * 3 / 4;
  context_.role_event.notify_all();
}

void SwitchoverPolicy::start_resigning(std::vector<std::string> successor_names) {
  successor_names_ = std::move(successor_names);
  resignation_end_time_ = context_.loop.get_time() + context_.timeouts.resignation;
  context_.role_event.notify_all();
}

void SwitchoverPolicy::observe_pair(const Configuration& configuration, const PeerStatus& self,
                                    const std::vector<PeerStatus>& live_peers,
                                    const std::optional<std::string>& replacement_cause) {
  if (requested_epoch_ && (*requested_epoch_ != configuration.epoch || !self.is_primary)) {
    record_failure("the members of the pair changed meanwhile");
  }
  // Once replaced, this node must be available at once for the next failure.
  if (configuration.standby && !configuration.has_member(self.member.node_name)) {
    resignation_end_time_ = {};
  }
  resign_if_short_of_space(configuration, self, live_peers);
  const PeerStatus* standby = self.is_primary && configuration.standby
                                  ? find_live_member(live_peers, *configuration.standby)
                                  : nullptr;
  track_lossy_clients(self, live_peers);
  track_spare_clients(configuration, self, live_peers);
  cause_ = compare_client_counts(self, standby);
  is_due_for_clients_ = cause_.has_value();
  if (requested_epoch_) cause_ = kRequestCause;
  if (replacement_cause && context_.loop.get_time() >= backoff_end_time_) {
    cause_ = replacement_cause;
  }
  if (is_stopping_ && standby != nullptr &&
      (standby->is_cache_warm || context_.loop.get_time() >= warming_deadline_)) {
    cause_ = fmt::format("node {} is stopping", self.member.node_name);
  }
}

// A full member makes the whole pair refuse writes. The margin keeps the roles from flapping.
void SwitchoverPolicy::resign_if_short_of_space(const Configuration& configuration,
                                                const PeerStatus& self,
                                                const std::vector<PeerStatus>& live_peers) {
  const std::uint64_t margin_size = 2 * self.disk_reserve_size;
  const auto is_better_spare = [&](const PeerStatus& peer) {
    return !configuration.has_member(peer.member.node_name) && peer.is_cache_warm &&
           !peer.is_stopping &&
           peer.available_disk_size >
               self.available_disk_size + std::max(margin_size, 2 * peer.disk_reserve_size);
  };
  if (self.available_disk_size >= margin_size || !configuration.standby ||
      !configuration.has_member(self.member.node_name) ||
      context_.loop.get_time() < next_space_resignation_time_ ||
      std::ranges::none_of(live_peers, is_better_spare)) {
    return;
  }
  context_.logger.warn("resigning, because only {} MiB of disk space are available",
                       self.available_disk_size >> 20);
  next_space_resignation_time_ = context_.loop.get_time() + kSpaceResignationInterval;
  start_resigning();
}

void SwitchoverPolicy::track_lossy_clients(const PeerStatus& self,
                                           const std::vector<PeerStatus>& live_peers) {
  const TimePoint now = context_.loop.get_time();
  is_loss_at_clients_ = std::ranges::none_of(live_peers, [](const PeerStatus& peer) {
    return peer.reachable_client_count > 0 && peer.lossy_client_ids.empty();
  });
  std::erase_if(lossy_client_heard_times_,
                [&](const auto& entry) { return find_node(live_peers, entry.first) == nullptr; });
  for (const PeerStatus& peer : live_peers) {
    TimePoint& heard_time =
        lossy_client_heard_times_.try_emplace(peer.member.node_name, now).first->second;
    if (peer.lossy_client_ids.empty() ||
        count_heard_clients_(peer.lossy_client_ids) < count_heard_clients_({})) {
      heard_time = now;
    }
    // The handover would have happened without the shorter wait too.
    if (peer.is_primary && peer.reachable_client_count > self.reachable_client_count &&
        context_.clock.get_time_since(heard_time) >= kUnreliableDeficitTime) {
      handover_memory_end_time_ = {};
    }
  }
  if (!self.is_primary || self.reachable_client_count > 0) client_heard_time_ = now;
  if (has_handed_over_for_loss() && !self.lossy_client_ids.empty()) {
    handover_memory_end_time_ = now + kHandoverMemoryTime;
  }
}

// Loss alone rarely silences several connections for that long. And a handover interrupts no other
// client, because this node has none.
bool SwitchoverPolicy::has_lost_all_clients(const PeerStatus& peer) const {
  return peer.lossy_client_ids.size() > 1 &&
         context_.clock.get_time_since(client_heard_time_) >= kMaxReconnectionSpread;
}

// A lossy client that this node has lost is silent at `peer` too, now and then.
bool SwitchoverPolicy::is_gap_in_lead(const PeerStatus* peer, bool has_gained_client,
                                      TimePoint last_lead_time) const {
  return peer != nullptr && !peer->lossy_client_ids.empty() && !has_gained_client &&
         context_.clock.get_time_since(last_lead_time) < kMaxDeficitGap;
}

// Returns how long a live peer must hear more clients, if only lossy ones make the difference.
Duration SwitchoverPolicy::get_lossy_deficit_time(const PeerStatus& peer) const {
  if (has_lost_all_clients(peer)) return kMaxReconnectionSpread;
  const TimePoint heard_time = lossy_client_heard_times_.at(peer.member.node_name);
  const bool is_cut = context_.clock.get_time_since(heard_time) >= kMaxReconnectionSpread;
  return is_cut && !peer.has_handed_over_for_loss ? kMaxReconnectionSpread : kUnreliableDeficitTime;
}

bool SwitchoverPolicy::reaches_more_reliable_clients(const PeerStatus& peer,
                                                     const PeerStatus& self) const {
  if (!is_loss_at_clients_)
    return is_count_higher(peer.reachable_client_count, self.reachable_client_count);
  return is_count_higher(peer.reliable_client_count,
                         peer.lossy_client_ids.empty()
                             ? self.reachable_client_count
                             : count_heard_clients_(peer.lossy_client_ids));
}

bool SwitchoverPolicy::reaches_more_clients(const PeerStatus& peer, const PeerStatus& self) const {
  return is_count_higher(peer.reachable_client_count, self.reachable_client_count) ||
         reaches_more_reliable_clients(peer, self);
}

// The lead of a spare continues to count once it is the standby.
void SwitchoverPolicy::track_spare_clients(const Configuration& configuration,
                                           const PeerStatus& self,
                                           const std::vector<PeerStatus>& live_peers) {
  const auto is_ahead = [&](const PeerStatus* peer) {
    return self.is_primary && peer != nullptr && reaches_more_clients(*peer, self);
  };
  const TimePoint now = context_.loop.get_time();
  if (spare_lead_ && self.is_primary) {
    const PeerStatus* leader = find_live_member(live_peers, spare_lead_->member);
    if (is_ahead(leader)) {
      spare_lead_->min_duration = reaches_more_reliable_clients(*leader, self)
                                      ? kMaxReconnectionSpread
                                      : get_lossy_deficit_time(*leader);
      spare_lead_->last_time = now;
      return;
    }
    if (is_gap_in_lead(leader, self.reachable_client_count > previous_client_count_,
                       spare_lead_->last_time)) {
      return;
    }
  }
  spare_lead_.reset();
  for (const PeerStatus& peer : live_peers) {
    if (!configuration.has_member(peer.member.node_name) && peer.has_volatile_state &&
        is_ahead(&peer)) {
      spare_lead_ = {peer.member, now, now, kUnreliableDeficitTime};
    }
  }
}

bool SwitchoverPolicy::is_closer_to_clients(const Member& spare) const {
  // If both members lose a lossy client, the standby may lead briefly, and its gap then lasts.
  const bool is_standby_ahead =
      client_deficit_time_ &&
      context_.clock.get_time_since(last_deficit_time_) < kMaxReconnectionSpread;
  return spare_lead_ && spare_lead_->member == spare && !is_standby_ahead &&
         context_.loop.get_time() >= backoff_end_time_ &&
         spare_lead_->last_time - spare_lead_->start_time >
             std::max(spare_lead_->min_duration, context_.timeouts.failure);
}

// The counts differ briefly whenever a client starts or stops, so the difference must last.
std::optional<std::string> SwitchoverPolicy::compare_client_counts(const PeerStatus& self,
                                                                   const PeerStatus* standby) {
  const std::uint32_t previous_count =
      std::exchange(previous_client_count_, self.reachable_client_count);
  const bool has_lost_client = self.reachable_client_count < previous_count;
  const TimePoint now = context_.loop.get_time();
  if (standby == nullptr || !reaches_more_clients(*standby, self)) {
    const bool is_gap =
        is_gap_in_lead(standby, self.reachable_client_count > previous_count, last_deficit_time_);
    if (!is_gap) client_deficit_time_.reset();
    return std::nullopt;
  }
  last_deficit_time_ = now;
  if (!client_deficit_time_) {
    client_deficit_time_ = now;
    is_deficit_from_new_client_ = !has_lost_client && self.reachable_client_count > 0;
    if (spare_lead_ && spare_lead_->member == standby->member)
      client_deficit_time_ = spare_lead_->start_time;
  }
  is_deficit_from_loss_ = !reaches_more_reliable_clients(*standby, self);
  const Duration min_duration = std::max(
      {context_.timeouts.failure, is_deficit_from_new_client_ ? kMaxReconnectionSpread : Duration{},
       is_deficit_from_loss_ ? get_lossy_deficit_time(*standby) : Duration{}});
  if (now < backoff_end_time_ ||
      context_.clock.get_time_since(*client_deficit_time_) <= min_duration) {
    return std::nullopt;
  }
  context_.record_mark(CoverageMark::kHandoverDueForClients);
  return fmt::format("the standby heard {} clients and the primary {}",
                     standby->reachable_client_count, self.reachable_client_count);
}

void SwitchoverPolicy::record_success() {
  if (is_due_for_clients_ && is_deficit_from_loss_) {
    handover_memory_end_time_ = context_.loop.get_time() + kHandoverMemoryTime;
  }
  end_attempt();
}

void SwitchoverPolicy::record_failure(std::string cause) {
  // If only a quorum was missing, the difference has lasted long enough already.
  const std::optional<TimePoint> deficit_time = offer_ ? std::nullopt : client_deficit_time_;
  // A stopping node tries again at every tick.
  if (requested_epoch_ || offer_ || cause != last_failure_) {
    context_.logger.warn("abandoned the handover, because {}", cause);
  }
  last_failure_ = std::move(cause);
  if (offer_) {
    backoff_end_time_ = context_.loop.get_time() + context_.timeouts.replacement_backoff;
  }
  end_attempt();
  client_deficit_time_ = deficit_time;
}

void SwitchoverPolicy::end_attempt() {
  cause_.reset();
  offer_.reset();
  requested_epoch_.reset();
  client_deficit_time_.reset();
  context_.role_event.notify_all();
}

}  // namespace holdfast
