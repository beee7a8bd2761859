#pragma once

// Messages between the nodes of a pair. The first message of a connection is a PeerRequest, which
// determines the types of the others.

#include <cstdint>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/event_loop.h"
#include "common/ids.h"
#include "coordination/member.h"
#include "replication/admin_requests.h"
#include "storage/disk_space.h"

namespace holdfast {

// Subscribes to a node's status (failover/peer_monitor.h).
struct WatchRequest {
  std::string node_name;
};

// Subscribes to the frames after `end_position`. The source then sends SourceMessage, and the
// follower Acknowledgement.
struct StreamRequest {
  Member follower;
  Incarnation source_incarnation{};
  Position end_position;
};

// Asks for the source's last checkpoint. The source then sends chunks, the last of which is empty,
// and the follower confirms each with an empty message.
struct CopyRequest {
  std::string node_name;
  Incarnation source_incarnation{};
  std::optional<Position> slot_log_end;  // If set, asks for the WAL of slot_log_copy.h instead.
  Lsn received_lsn{};  // An interrupted transfer of that WAL continues after this.
};

// Opens a connection to a voter (failover/voter_messages.h).
struct VoterSubscription {
  std::string node_name;
  ContinuityId continuity_id{};
};

// Opens a connection for the tunnels of clients (replication/client_relay.h). Both nodes then send
// TunnelFrame, and empty messages as heartbeats.
struct RelayRequest {};

// From a node of a replica pair, or of that pair's source (replication/site_messages.h).
struct SiteRequest {
  PairId follower_pair_id{};
};

struct PeerRequest {
  using Body = std::variant<WatchRequest, StreamRequest, CopyRequest, AdminRequest,
                            VoterSubscription, RelayRequest, SiteRequest>;

  PairId pair_id{};  // In a StatusRequest, 0 stands for the pair whose data the node has.
  Body body;
};

// A heartbeat if it has no frames.
struct FrameBatch {
  TimePoint send_time;  // On the source's clock.
  Lsn stable_lsn{};     // No epoch can truncate the log up to here, so a checkpoint may cover it.
  // Replies and commits wait for this follower, so it syncs without delay.
  bool is_mirror = false;
  Duration follower_silence{};  // Since the source last received on this connection.
  Lsn retained_lsn{};           // Some follower needs the later frames, also after a takeover.
  // The follower does not take over from a silent source within this time after the batch, so the
  // source may reply until then. It is short only while round trips are, or replies would starve.
  Duration takeover_delay{};
  std::vector<std::string_view> frames;
};

// The source is another incarnation, or cannot continue from the requested position.
struct StreamRejection {};

using SourceMessage = std::variant<FrameBatch, StreamRejection>;

struct Acknowledgement {
  Lsn received_lsn{};
  Lsn applied_lsn{};
  Lsn durable_lsn{};
  TimePoint echoed_send_time;             // Of the last batch.
  WallTime receive_wall_time;             // The follower's wall clock when that batch arrived.
  std::uint64_t received_byte_count = 0;  // Frame bytes on this connection.
  Duration disk_wait_time{};              // See MonitoredDisk::get_wait_time().
  Duration source_silence{};              // Since the follower last received from the source.
  bool has_volatile_state = false;
  bool is_congested = false;  // The follower's apply queue or WAL is too far behind.
  bool needs_residency_report = false;
  SpaceLevel space_level = SpaceLevel::kAmple;
  Duration takeover_delay = Duration::max();  // Of the last batch.
};

}  // namespace holdfast
