#include "failover/link_comparison.h"

#include <algorithm>

namespace holdfast {
namespace {

// A multiple of failure_timeout.
constexpr int kDelayMemoryFactor = 40;

Duration find_time_since_delay(const PeerStatus* reporter, const std::string& node_name) {
  if (reporter == nullptr) return {};
  const auto entry =
      std::ranges::find(reporter->peer_latencies, node_name, &PeerLatency::node_name);
  return entry != reporter->peer_latencies.end() ? entry->time_since_delay : Duration{};
}

// A delay of the spare itself affects both links at about the same time.
bool is_delay_more_recent(Duration time_since_delay, Duration other_time_since_delay,
                          const ReplicaOptions& options) {
  return time_since_delay < kDelayMemoryFactor * options.failure_timeout &&
         other_time_since_delay > time_since_delay + options.failure_timeout;
}

}  // namespace

LinkRating rate_own_link(const NodeContext& context, const PeerMonitor& peers,
                         const std::string& partner_name) {
  Duration own_time{};
  Duration partner_time{};
  for (const PeerAddress& peer : context.options.peers) {
    if (peer.node_name == partner_name) continue;
    const PeerStatus* spare = peers.find_last_status(peer.node_name);
    Duration reported_time = find_time_since_delay(spare, partner_name);
    if (peers.is_echo_overdue(peer.node_name)) {
      // The spare's status is old. If the spare is down, the partner's status shows that.
      const PeerStatus* partner = peers.find_last_status(partner_name);
      reported_time = std::min(reported_time, find_time_since_delay(partner, peer.node_name));
    } else {
      own_time = std::max(own_time, find_time_since_delay(spare, context.self.node_name));
    }
    partner_time = std::max(partner_time, reported_time);
  }
  if (is_delay_more_recent(own_time, partner_time, context.options)) return LinkRating::kWorse;
  const bool is_good = own_time >= kDelayMemoryFactor * context.options.failure_timeout ||
                       partner_time == Duration{} ||
                       is_delay_more_recent(partner_time, own_time, context.options);
  return is_good ? LinkRating::kGood : LinkRating::kUncertain;
}

bool has_better_link(const NodeContext& context, const PeerMonitor& peers,
                     const std::string& partner_name) {
  return std::ranges::any_of(context.options.peers, [&](const PeerAddress& peer) {
    if (peer.node_name == partner_name || peers.is_echo_overdue(peer.node_name)) return false;
    const PeerStatus* spare = peers.find_last_status(peer.node_name);
    return spare->has_volatile_state &&
           is_delay_more_recent(find_time_since_delay(spare, partner_name),
                                find_time_since_delay(spare, context.self.node_name),
                                context.options);
  });
}

}  // namespace holdfast
