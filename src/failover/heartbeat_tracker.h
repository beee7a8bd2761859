#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "coordination/member.h"
#include "replication/failover_timeouts.h"

namespace holdfast {

// What a data node sends to the others in a datagram, once in each heartbeat_interval. Over TCP,
// one retransmission timeout of 200 ms would look like a failure.
struct Heartbeat {
  Incarnation sender{};
  std::uint64_t sequence_number = 0;
  // For each peer that the sender has ever received from, the time since it last did.
  std::map<Incarnation, Duration> times_since_heartbeat;
  Duration max_gap{};  // The longest that the sender has measured lately, its own pauses included.
};

// The nodes whose heartbeats matter.
struct HeartbeatRoles {
  Incarnation self{};
  std::vector<Incarnation> peers;
  std::optional<Incarnation> partner;  // Set on a member.
  bool is_primary = false;
  // The spares that have the sessions. Without one, a false alarm would stop the commits.
  std::vector<Incarnation> ready_spares;
};

enum class HeartbeatLoss : std::uint8_t {
  kNone,
  kLink,     // The spare still receives from both members.
  kPartner,  // The spare has lost the partner too.
};

// Decides from heartbeats whether this member has lost its partner, without I/O. Time is counted in
// this node's own intervals, so its own pause blames no peer.
class HeartbeatTracker {
 public:
  explicit HeartbeatTracker(const FailoverTimeouts& timeouts) : timeouts_(timeouts) {}

  void set_roles(HeartbeatRoles roles);
  [[nodiscard]] const HeartbeatRoles& get_roles() const { return roles_; }
  // Ignores a heartbeat that is repeated, overtaken or from an unknown incarnation.
  void add_heartbeat(const Heartbeat& heartbeat);
  // Ends an interval that has really taken `elapsed_time`, and returns the heartbeat to send.
  Heartbeat finish_interval(Duration elapsed_time);

  // Returns three times the longest recent gap, within min_heartbeat and failure.
  [[nodiscard]] Duration get_timeout() const;

  // Reports a loss if the partner has been silent for that long, and a ready spare receives from
  // this node. If it receives from both members, the standby waits twice as long, so that the
  // primary wins.
  [[nodiscard]] HeartbeatLoss detect_loss() const;

 private:
  struct Peer {
    Heartbeat last_heartbeat;
    Duration time_since_heartbeat{};
  };

  void record_gap(Duration gap);

  FailoverTimeouts timeouts_;
  HeartbeatRoles roles_;
  std::map<Incarnation, Peer> peers_;
  std::uint64_t sequence_number_ = 0;
  // In the previous and in the current period of jitter_memory.
  std::array<Duration, 2> max_gaps_{};
  Duration period_time_{};
};

}  // namespace holdfast
