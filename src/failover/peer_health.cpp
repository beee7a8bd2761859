#include "failover/peer_health.h"

#include <algorithm>

namespace holdfast {
namespace {

// A delay of the third node itself affects both links at about the same time.
bool is_delay_more_recent(Duration time_since_delay, Duration other_time_since_delay,
                          const FailoverTimeouts& timeouts) {
  return time_since_delay < timeouts.delay_memory &&
         other_time_since_delay > time_since_delay + timeouts.failure;
}

}  // namespace

bool has_better_link(const std::vector<LinkReport>& reports, const FailoverTimeouts& timeouts) {
  return std::ranges::any_of(reports, [&](const LinkReport& report) {
    return report.own_time_since_delay && report.justifies_replacement &&
           is_delay_more_recent(report.partner_time_since_delay, *report.own_time_since_delay,
                                timeouts);
  });
}

PartnerHealth get_peer_health(const PeerMeasurements& measurements,
                              const FailoverTimeouts& timeouts) {
  // A working stream outranks evidence of death, which may be about an earlier process.
  const bool is_known_dead = !measurements.is_connected &&
                             (measurements.has_refused_connection || measurements.has_restarted);
  // Congestion also delays echoes. If the partner's stream shows that it still receives, only a
  // lasting delay counts (journal/separate-machines.md).
  const bool is_receiving =
      measurements.is_connected && measurements.reported_silence < timeouts.late_message;
  const bool is_echo_lost =
      measurements.echo_age >=
      timeouts.echo + (is_receiving ? timeouts.congested_echo_extension : Duration{});
  // The stream may be stuck in one direction only, while the statuses pass.
  const bool is_stream_stuck = measurements.reported_running_silence >= timeouts.reported_silence;
  // Congestion makes the echoes old, but a retransmission timeout stops them.
  const bool is_lossy = measurements.time_since_new_echo >= timeouts.echo &&
                        has_better_link(measurements.link_reports, timeouts);
  return {.is_known_dead = is_known_dead,
          .has_restarted = is_known_dead && measurements.has_restarted,
          .is_unreachable = is_echo_lost || is_stream_stuck || is_lossy,
          .has_missed_heartbeats = measurements.heartbeat_timeout &&
                                   measurements.silence >= measurements.heartbeat_timeout,
          .silence = measurements.silence,
          .reported_silence = measurements.reported_silence,
          .disk_wait_time = measurements.disk_wait_time};
}

bool is_partner_lost(const PartnerHealth& health, const FailoverTimeouts& timeouts) {
  return health.is_known_dead || health.is_unreachable || health.has_missed_heartbeats ||
         health.silence >= timeouts.failure;
}

LinkRating rate_own_link(const std::vector<LinkReport>& reports, const FailoverTimeouts& timeouts) {
  Duration own_time{};
  Duration partner_time{};
  for (const LinkReport& report : reports) {
    own_time = std::max(own_time, report.own_time_since_delay.value_or(Duration{}));
    partner_time = std::max(partner_time, report.partner_time_since_delay);
  }
  if (is_delay_more_recent(own_time, partner_time, timeouts)) return LinkRating::kWorse;
  const bool is_good = own_time >= timeouts.delay_memory || partner_time == Duration{} ||
                       is_delay_more_recent(partner_time, own_time, timeouts);
  return is_good ? LinkRating::kGood : LinkRating::kUncertain;
}

}  // namespace holdfast
