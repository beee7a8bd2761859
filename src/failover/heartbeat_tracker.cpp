#include "failover/heartbeat_tracker.h"

#include <algorithm>
#include <utility>

namespace holdfast {
namespace {

constexpr int kGapFactor = 3;
// The intervals of two nodes are not aligned, so a working peer may miss one.
constexpr int kMaxWorkingIntervalCount = 2;

Duration find_time_since_heartbeat(const Heartbeat& heartbeat, Incarnation peer) {
  const auto entry = heartbeat.times_since_heartbeat.find(peer);
  return entry != heartbeat.times_since_heartbeat.end() ? entry->second : Duration::max();
}

}  // namespace

void HeartbeatTracker::set_roles(HeartbeatRoles roles) {
  roles_ = std::move(roles);
  std::erase_if(peers_, [&](const auto& entry) {
    return std::ranges::count(roles_.peers, entry.first) == 0;
  });
}

void HeartbeatTracker::add_heartbeat(const Heartbeat& heartbeat) {
  if (std::ranges::count(roles_.peers, heartbeat.sender) == 0) return;
  Peer& peer = peers_[heartbeat.sender];
  if (heartbeat.sequence_number <= peer.last_heartbeat.sequence_number) return;
  record_gap(peer.time_since_heartbeat);
  peer = {heartbeat};
}

Heartbeat HeartbeatTracker::finish_interval(Duration elapsed_time) {
  period_time_ += timeouts_.heartbeat_interval;
  if (period_time_ >= timeouts_.jitter_memory) {
    period_time_ = {};
    max_gaps_ = {max_gaps_[1], Duration{}};
  }
  record_gap(elapsed_time);
  Heartbeat heartbeat{.sender = roles_.self,
                      .sequence_number = ++sequence_number_,
                      .max_gap = std::ranges::max(max_gaps_)};
  for (auto& [incarnation, peer] : peers_) {
    peer.time_since_heartbeat += timeouts_.heartbeat_interval;
    heartbeat.times_since_heartbeat[incarnation] = peer.time_since_heartbeat;
  }
  return heartbeat;
}

// A longer gap is a failure, and says nothing about the jitter.
void HeartbeatTracker::record_gap(Duration gap) {
  if (gap < timeouts_.max_jitter) max_gaps_[1] = std::max(max_gaps_[1], gap);
}

Duration HeartbeatTracker::get_timeout() const {
  Duration max_gap = std::ranges::max(max_gaps_);
  for (const auto& [incarnation, peer] : peers_)
    max_gap = std::max(max_gap, std::min(peer.last_heartbeat.max_gap, timeouts_.max_jitter));
  return std::clamp(kGapFactor * max_gap, timeouts_.min_heartbeat, timeouts_.failure);
}

HeartbeatLoss HeartbeatTracker::detect_loss() const {
  const auto partner = roles_.partner ? peers_.find(*roles_.partner) : peers_.end();
  const Duration timeout = get_timeout();
  if (partner == peers_.end() || partner->second.time_since_heartbeat <= timeout)
    return HeartbeatLoss::kNone;
  const Duration partner_time = partner->second.time_since_heartbeat;
  // By then the stream shows a failure. If it does not, the network only drops datagrams.
  if (partner_time > timeouts_.echo) return HeartbeatLoss::kNone;
  const Duration max_working_time = kMaxWorkingIntervalCount * timeouts_.heartbeat_interval;
  for (const Incarnation incarnation : roles_.ready_spares) {
    const auto spare = peers_.find(incarnation);
    if (spare == peers_.end() || spare->second.time_since_heartbeat > max_working_time) continue;
    const Heartbeat& report = spare->second.last_heartbeat;
    if (find_time_since_heartbeat(report, roles_.self) > max_working_time) continue;
    if (find_time_since_heartbeat(report, partner->first) >= timeout - max_working_time)
      return HeartbeatLoss::kPartner;
    if (roles_.is_primary || partner_time > 2 * timeout) return HeartbeatLoss::kLink;
  }
  return HeartbeatLoss::kNone;
}

}  // namespace holdfast
