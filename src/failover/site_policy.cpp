#include "failover/site_policy.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "failover/forced_promotion.h"
#include "failover/record_change.h"
#include "failover/recovery.h"

namespace holdfast {
namespace {

using namespace transition;
using Action = OfferDecision::Action;

bool has_pair_data(const PeerStatus& node, const Configuration& record) {
  return node.log.condition == DataCondition::kIntact && node.log.data_id == record.data_id;
}

// The node with the longest log proposes itself. If two do, the voters choose one.
Transition select_promotion_step(const Observation& observation, const FailoverTimeouts& timeouts) {
  const PeerStatus& self = observation.self;
  const Configuration& record = self.configuration;
  if (self.site_link != SiteLink::kNone || observation.source) return LeaveOtherSite{};
  if (observation.quorum != QuorumState::kReachable) return wait_for_quorum(observation.quorum);
  const auto can_be_promoted = [&](const PeerStatus& node) {
    return has_pair_data(node, record) &&
           node.log.contains_position(record.site->required_position);
  };
  if (!can_be_promoted(self)) {
    return Remain{.activity = "waiting for the promotion of a node that has the data",
                  .is_waiting = true};
  }
  std::size_t final_log_count = 1;
  for (const PeerStatus& peer : observation.live_peers) {
    if (can_be_promoted(peer) &&
        std::pair(get_promotion_rank(peer.log, record), self.member.node_name) >
            std::pair(get_promotion_rank(self.log, record), peer.member.node_name)) {
      return Remain{.activity = "waiting for the promotion of node " + peer.member.node_name,
                    .is_waiting = true};
    }
    if (peer.log.condition != DataCondition::kClosed && peer.configuration.site == record.site &&
        (peer.site_link == SiteLink::kNone || !has_pair_data(peer, record)))
      ++final_log_count;
  }
  if (final_log_count < record.count_data_nodes() &&
      observation.site_role_duration < timeouts.silent_witness) {
    return Remain{.activity = "waiting for nodes that may have longer logs", .is_waiting = true};
  }
  return PromoteSite{};
}

// A log that has merely missed a takeover ends in an earlier epoch.
bool is_history_replaced(const LogDescription& log, const Configuration& record,
                         const SiteOffer& offer) {
  const Epoch end_epoch = log.end_position.epoch;
  const bool ends_in_own_epoch = end_epoch >= record.forced_epoch && end_epoch <= record.epoch;
  return offer.log.end_position.epoch > end_epoch ||
         ((ends_in_own_epoch || is_log_deposed(log, record)) && offer.is_current &&
          !offer.record.is_replica());
}

}  // namespace

// A lineage starts over kUnseenEpochAllowance beyond the epochs that precede it. Two that start
// from the same one can be closer to each other, but the record names the range of its own.
bool is_log_deposed(const LogDescription& log, const Configuration& record) {
  const SiteSettings& site = *record.site;
  const Epoch epoch = log.end_position.epoch;
  if (site.other_source_epoch <= site.source_epoch || epoch <= site.other_site_epoch) return false;
  return to_integer(epoch) - to_integer(site.other_site_epoch) > kUnseenEpochAllowance ||
         (record.forced_epoch > site.other_site_epoch && record.forced_epoch <= epoch &&
          epoch <= record.epoch);
}

Transition select_for_replica(const Observation& observation, const FailoverTimeouts& timeouts) {
  if (observation.self.is_primary) return StopServing{"the pair has become a replica"};
  if (observation.self.configuration.has_site_role(SiteRole::kPromoting))
    return select_promotion_step(observation, timeouts);
  return FollowOtherSite{};
}

const PeerStatus* find_site_relay(const PeerStatus& self,
                                  const std::vector<PeerStatus>& live_peers) {
  const PeerStatus* relay = nullptr;
  for (const PeerStatus& peer : live_peers) {
    // A node without data also waits for a relay that is still copying.
    const bool is_usable =
        peer.site_link == SiteLink::kCurrent ||
        (peer.site_link == SiteLink::kCatchingUp && self.log.condition != DataCondition::kIntact);
    const PeerStatus& first_node = relay != nullptr ? *relay : self;
    if (is_usable && peer.member.node_name < first_node.member.node_name) relay = &peer;
  }
  return relay;
}

OfferDecision decide_on_offer(const LogDescription& log, const Configuration& record,
                              const SiteOffer& offer) {
  if (!offer.record.is_site_follower(record.pair_id))
    return {Action::kDecline, "its pair is not attached to this one"};
  if (offer.log.condition != DataCondition::kIntact || offer.log.data_id != record.data_id)
    return {Action::kDecline, "it does not have the data"};
  // Also after the source's own forced promotion, until this record shows that.
  if (is_log_deposed(offer.log, record))
    return {Action::kDecline, "its history is not known to be that of the source"};
  if (log.condition != DataCondition::kIntact) {
    return {Action::kCopy,
            log.condition == DataCondition::kEmpty ? "there is no data" : "the data is corrupt"};
  }
  if (offer.log.contains_position(log.end_position) ||
      offer.log.history.has_forgotten(log.end_position)) {
    if (log.end_position.lsn >= offer.log.base_lsn && offer.log.contains_position(log.end_position))
      return {Action::kFollow};
    const bool may_have_own_commits =
        log.end_position.epoch <= record.epoch && !offer.log.contains_position(log.end_position);
    return {may_have_own_commits ? Action::kCopyAndKeepFiles : Action::kCopy,
            "that node no longer has the WAL"};
  }
  if (!is_history_replaced(log, record, offer)) return {Action::kDecline, "its log is older"};
  return {Action::kCopyAndKeepFiles, "a promotion has replaced this node's history"};
}

Configuration make_promoted_configuration(const Configuration& current, const Member& primary,
                                          const LogDescription& log, Position start_position,
                                          Random& random) {
  // Any later commit record may have been refused.
  Lsn published_lsn = log.published_lsn;
  for (const Position position :
       {current.site->required_position, current.get_published_position()}) {
    if (position.epoch != Epoch{} && log.contains_position(position))
      published_lsn = std::max(published_lsn, position.lsn);
  }
  Configuration next =
      make_single_member_configuration(current, primary, start_position, published_lsn);
  start_lineage(next,
                std::max({current.epoch, start_position.epoch, current.site->other_site_epoch}),
                random);
  next.published_epoch = log.history.get_position(next.published_lsn).epoch;
  next.site->role = SiteRole::kSource;
  const Epoch source_epoch = std::exchange(next.site->next_source_epoch, {});
  next.site->source_epoch = source_epoch != Epoch{} ? source_epoch : next.epoch;
  next.site->required_position = {};
  return next;
}

Epoch choose_source_epoch(const SiteSettings& site, WallTime time) {
  const Epoch known_epoch = std::max(site.source_epoch, site.other_source_epoch);
  const auto microsecond_count = std::max<std::int64_t>(time.time_since_epoch().count(), 0);
  return std::max(get_successor(get_successor(known_epoch)), static_cast<Epoch>(microsecond_count));
}

bool has_synced_position(const LogDescription& log, Position position) {
  return log.condition == DataCondition::kIntact && log.contains_position(position) &&
         log.durable_lsn >= position.lsn;
}

std::vector<std::string> list_site_addresses(const Configuration& record) {
  std::vector<std::string> addresses;
  for (const Voter& voter : record.voters) {
    if (!voter.is_arbiter && addresses.size() < kMaxSiteAddressCount)
      addresses.push_back(voter.peer_address);
  }
  std::ranges::sort(addresses);
  return addresses;
}

Configuration apply_other_site(Configuration record, const Configuration& other_record) {
  if (!record.site || record.site->pair_id != other_record.pair_id ||
      !other_record.is_site_follower(record.pair_id))
    return record;
  SiteSettings& site = *record.site;
  if (std::vector<std::string> addresses = list_site_addresses(other_record);
      other_record.epoch >= site.other_site_epoch &&
      (addresses != site.addresses || other_record.forced_epoch > site.other_site_epoch ||
       to_integer(other_record.epoch) - to_integer(site.other_site_epoch) >
           kUnseenEpochAllowance / 2)) {
    site.addresses = std::move(addresses);
    site.other_site_epoch = other_record.epoch;
  }
  site.other_source_epoch = std::max(site.other_source_epoch, other_record.site->source_epoch);
  if (!record.is_replica() && other_record.site->source_epoch > site.source_epoch)
    site.role = SiteRole::kSuperseded;
  if (site.next_source_epoch != Epoch{} &&
      other_record.site->source_epoch > site.next_source_epoch) {
    site.role = SiteRole::kReplica;
    site.next_source_epoch = {};
    site.required_position = {};
  }
  return record;
}

}  // namespace holdfast
