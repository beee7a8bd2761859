#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "coordination/configuration.h"
#include "failover/disk_generation.h"
#include "failover/latency_window.h"
#include "failover/replica_status.h"
#include "failover/witnessed_commits.h"
#include "replication/log_description.h"

namespace holdfast {

// A primary has stopped executing, and its standby has received the whole stream.
struct HandoverOffer {
  Epoch epoch{};
  std::string cause;
  std::optional<Member> successor;  // The next standby, unless that is the offering node.
  // The offering node is stopping, and hears no spare that could become a candidate.
  bool has_no_candidate = false;
};

struct PeerLatency {
  std::string node_name;
  LatencyRange round_trip;
  // Since the last slow round trip, and 0 while an echo is overdue.
  Duration time_since_delay{};
};

// A node that was replaced for being slow or silent replaces no working member for a while.
struct AdmissionBackoff {
  std::string node_name;
  Duration duration{};
  Duration elapsed_time{};
};

// How a node of a replica follows the other site.
enum class SiteLink : std::uint8_t { kNone, kUnreachable, kCatchingUp, kCurrent };

// What a node tells the other nodes of its pair, periodically and after each change of role.
struct PeerStatus {
  Member member;
  Configuration configuration;        // The newest that it knows.
  Epoch forced_epoch{};               // Of the last forced promotion that it has heard of.
  bool is_promotion_overdue = false;  // The record of that promotion should have arrived.
  bool is_primary = false;
  std::uint32_t reachable_client_count = 0;  // Within failure_timeout.
  LatencyRange sync_latency;
  std::vector<PeerLatency> peer_latencies;
  std::vector<AdmissionBackoff> backoffs;
  std::vector<std::string> successor_names;  // To whom the node resigns. Empty: to any spare.
  LogDescription log;
  std::vector<WitnessedCommit> missing_commits;  // Those that it has heard of, and `log` lacks.
  Lsn witnessed_lsn{};                           // The last commit that it has heard of.
  bool is_stopping = false;                      // The node exits as soon as it is not a member.
  bool requests_demotion = false;                // The node wants to be a spare.
  std::optional<HandoverOffer> handover;
  bool has_volatile_state = false;
  bool is_seeking_candidate = false;  // The node asks the spares to follow it.
  // The node is a primary that reaches no quorum for a due change of the record in `configuration`.
  bool requests_takeover = false;
  QuorumState quorum = QuorumState::kReachable;
  DiskGeneration generation;  // Of its voter, which is on the disk of `log`.
  bool is_cache_warm = false;
  Duration disk_wait_time{};  // See MonitoredDisk::get_wait_time().
  std::uint64_t available_disk_size = 0;
  std::uint64_t disk_reserve_size = 0;
  SiteLink site_link = SiteLink::kNone;
  Lsn replica_needed_lsn{};  // See NodeContext.
};

// Names the statuses that a node has received from a peer, by their times on the peer's clock.
struct StatusEcho {
  Member peer;
  TimePoint send_time;  // Of the last one.
  // Of the first one since the previous echo, which has waited longest if this node was paused.
  std::optional<TimePoint> first_send_time;
  Duration hold_time{};  // From the receipt of that one to this echo.
};

// More than a jumbo frame.
inline constexpr std::size_t kEchoPaddingSize = std::size_t{16} << 10;

// A status on a watch connection.
struct StatusMessage {
  PeerStatus status;
  TimePoint send_time;
  bool requests_echo = false;  // The receiver sends its own status at once.
  std::vector<StatusEcho> echoes;
  // Fills several packets in a request for an echo and in its answer, because a link that passes
  // only small packets cannot carry the stream.
  std::string padding;
  std::uint16_t heartbeat_port = 0;  // See HeartbeatMonitor::get_port().
};

}  // namespace holdfast
