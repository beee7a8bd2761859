#include "failover/member_replacement.h"

#include <fmt/core.h>

#include <algorithm>

namespace holdfast {
namespace {

constexpr int kMinSpeedup = 4;
// Less than kMinSpeedup, so that a resignation is not undone at once.
constexpr int kMaxSlowdown = 2;

LatencyRange find_round_trip(const PeerStatus& node, const PeerStatus& peer) {
  const auto entry =
      std::ranges::find(node.peer_latencies, peer.member.node_name, &PeerLatency::node_name);
  return entry != node.peer_latencies.end() ? entry->round_trip : LatencyRange{};
}

LatencyRange combine_latencies(const LatencyRange& first, const LatencyRange& second) {
  return {std::max(first.low, second.low), std::max(first.high, second.high)};
}

// A node does not count its own pauses, so the round trip is taken from both ends.
LatencyRange estimate_round_trip(const PeerStatus& first, const PeerStatus& second) {
  return combine_latencies(find_round_trip(first, second), find_round_trip(second, first));
}

LatencyRange estimate_pair_latency(const PeerStatus& first, const PeerStatus& second) {
  return combine_latencies(combine_latencies(first.sync_latency, second.sync_latency),
                           estimate_round_trip(first, second));
}

bool resigns_to(const PeerStatus& member, const PeerStatus& spare) {
  return member.requests_demotion &&
         (member.successor_names.empty() ||
          std::ranges::count(member.successor_names, spare.member.node_name) > 0);
}

std::optional<MemberReplacement> examine_member(const PeerStatus& member, const PeerStatus& partner,
                                                const PeerStatus& spare, Duration slow_latency) {
  const LatencyRange current = estimate_pair_latency(member, partner);
  const LatencyRange next = estimate_pair_latency(partner, spare);
  const std::string& name = member.member.node_name;
  if (resigns_to(member, spare) &&
      (next.low < slow_latency || next.low / kMaxSlowdown <= current.low)) {
    return MemberReplacement{member.member, spare.member, fmt::format("node {} resigns", name)};
  }
  const Duration round_trip = estimate_round_trip(member, partner).low;
  // The syncs of disks that are all busy must not hide a member that is mostly paused.
  const bool has_slow_round_trip =
      estimate_round_trip(partner, spare).high <= round_trip / kMinSpeedup &&
      next.high < round_trip / kMaxSlowdown;
  if (current.low < slow_latency ||
      (next.high > current.low / kMinSpeedup && !has_slow_round_trip)) {
    return std::nullopt;
  }
  constexpr Duration kMillisecond = std::chrono::milliseconds(1);
  return MemberReplacement{
      member.member, spare.member,
      fmt::format("node {} is slow: {} takes {} ms", name,
                  member.sync_latency.low == current.low ? "a disk operation" : "a round trip",
                  current.low / kMillisecond),
      true};
}

}  // namespace

std::optional<MemberReplacement> select_replacement(const PeerStatus& primary,
                                                    const PeerStatus& standby,
                                                    const PeerStatus& spare,
                                                    Duration slow_latency) {
  if (auto replacement = examine_member(standby, primary, spare, slow_latency)) return replacement;
  // A standby that hears fewer clients would serve some of them only through a relay.
  if (!standby.is_cache_warm || standby.reachable_client_count < primary.reachable_client_count) {
    return std::nullopt;
  }
  return examine_member(primary, standby, spare, slow_latency);
}

}  // namespace holdfast
