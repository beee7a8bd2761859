#pragma once

#include <algorithm>
#include <chrono>

#include "common/event_loop.h"

namespace holdfast {

// Every timeout of failure detection and of the role policy. None is needed for safety: a wrong
// value costs only time. Initialize the first two, which are the options failure_timeout and
// disk_timeout; the others follow from them.
struct FailoverTimeouts {
  Duration failure{};
  Duration disk{};

  // Intervals. An action is taken at the first tick after its interval.
  Duration tick = std::min<Duration>(failure / 10, std::chrono::milliseconds(250));
  Duration status_interval = tick * 3 / 2;
  Duration voter_poll_interval = tick * 7 / 2;
  // Of a LatencyWindow. One stall within `disk` covers only half of the window.
  Duration latency_interval = std::max(failure, disk / 8);
  Duration large_probe_interval = std::chrono::milliseconds(500);
  Duration witness_interval = std::chrono::milliseconds(50);  // See WitnessRule.
  Duration generation_interval = std::chrono::seconds(2);     // See GenerationRule.

  // Detection by datagrams (failover/heartbeat_tracker.h). An operator who has raised `failure`
  // expects pauses, so it then saves no time.
  Duration heartbeat_interval = std::chrono::milliseconds(10);
  Duration min_heartbeat = failure > std::chrono::milliseconds(250)
                               ? failure
                               : std::min(failure, 6 * heartbeat_interval);
  Duration jitter_memory = std::chrono::seconds(30);  // A gap counts for once to twice as long.
  Duration max_jitter = std::chrono::seconds(1);
  Duration slow_stream_memory = std::chrono::seconds(1);  // See FrameBatch::takeover_delay.

  // Failure detection.
  Duration late_message = failure / 2;  // A peer or a client is not yet lost, but not responsive.
  Duration reported_silence = failure * 7 / 5;  // For which the partner has not heard this node.
  Duration overdue_echo = 6 * tick;             // The echo of a working peer is up to 4 ticks old.
  Duration echo = failure + 4 * tick;
  Duration congested_echo_extension =
      3 * failure;                                // While the stream shows that the peer receives.
  Duration busy_notice_extension = 4 * tick;      // A node in a long step sends one every tick.
  Duration stalled_step_extension = 2 * failure;  // For each takeover that a statement has caused.
  Duration working_disk = disk / 8;               // A longer wait is no evidence of a working disk.
  Duration candidate_disk = disk / 2;
  Duration slow_latency = failure / 10;
  Duration delay_memory = 40 * failure;  // For which a delay counts against a link.
  // Too short to include the clients that were lost together with the partner.
  Duration recent_client = failure * 3 / 4;
  Duration relay_silence = 2 * failure;  // Of the connection that carries the tunnels of clients.

  // For how long a member that has lost its partner lets the partner act first.
  Duration suspect_member_delay = 2 * failure;
  Duration dead_partner_delay = failure * 3 / 2;  // Keeps the stall below 0.5 s without the spare.
  Duration unreachable_client_delay = failure;
  Duration fewer_clients_delay = 4 * failure;
  Duration no_client_delay = 12 * failure;
  Duration suspicion = 40 * failure;  // After the replacement of a silent partner.

  // For how long a member waits for a candidate.
  Duration lagging_candidate = failure;
  Duration candidate_after_death = 2 * failure;
  Duration absent_candidate = 4 * failure;
  Duration candidate_on_lossy_link = 7 * failure;

  // Changes of members that work.
  Duration handover = 4 * failure;
  Duration resignation = 4 * failure;
  Duration replacement_backoff = 40 * failure;  // After a failed handover or replacement.

  // For how long a recovery waits for witnesses, from the start of the incarnation.
  Duration client_witness = failure / 2;
  Duration silent_witness = 4 * failure;
  Duration opening_witness = 40 * failure;  // Also for the candidate of the record.
  Duration partner_after_rename = 16 * failure;
  Duration primary_without_quorum = 8 * failure;  // Then the former standby recovers.

  // Voters.
  Duration voter_silence = 2 * failure;
  Duration witness_sync = failure / 2;  // Then a commit is published without a third disk.
  Duration min_ballot_backoff = tick / 5;
  Duration quorum_wait = 4 * failure;      // Then a primary asks its standby to take over.
  Duration record_delivery = 8 * failure;  // To removed voters, and from a node without a replica.
  Duration record_change = 12 * failure;   // Of a RecordChangeRequest.
  // From a node's fencing until `promote` has installed its record, unless it was interrupted.
  Duration promotion = std::chrono::seconds(10);
  Duration exit_record = std::chrono::seconds(2);

  // The other site.

  Duration site_poll_interval = std::chrono::seconds(1);
  Duration site_relay_retry = std::chrono::seconds(5);  // Of a node that follows that site itself.
  Duration site_drain = std::chrono::seconds(10);       // Then open transactions are ended.
};

}  // namespace holdfast
