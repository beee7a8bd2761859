#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "failover/heartbeat_monitor.h"
#include "failover/pair_register.h"
#include "failover/peer_health.h"
#include "failover/peer_status.h"
#include "failover/replica_status.h"
#include "replication/peer_channel.h"

namespace holdfast {

// Exchanges statuses with the other data nodes of the record, and notices which incarnations have
// ended.
class PeerMonitor {
 public:
  PeerMonitor(NodeContext& context, PairRegister& pair_register,
              const HeartbeatTransportFactory& create_heartbeat_transport,
              std::function<PeerStatus()> make_status,
              std::function<void(const PeerStatus&)> on_status);

  void accept_watcher(const WatchRequest& request, std::unique_ptr<PeerChannel> channel);
  void broadcast_status();
  // Like broadcast_status(), but each peer answers at once.
  void request_echoes();
  void handle_tick();

  // Returns the statuses of the peers that were heard within failure_timeout.
  [[nodiscard]] std::vector<PeerStatus> get_live_statuses() const;
  [[nodiscard]] bool has_reachable_primary() const;
  [[nodiscard]] bool has_spare_lost_partner() const {
    return heartbeats_.get_loss() == HeartbeatLoss::kPartner;
  }

  // Returns the last status of the peer, however old, or null.
  [[nodiscard]] const PeerStatus* find_last_status(const std::string& node_name) const;
  [[nodiscard]] std::vector<PeerLatency> list_latencies() const;
  [[nodiscard]] PeerActivity get_activity() const;
  // Returns whether the node refused a connection or reported a later incarnation.
  [[nodiscard]] bool is_known_dead(const Member& member) const;
  // Returns the measurements that do not depend on the stream.
  [[nodiscard]] PeerMeasurements measure_peer(const Member& member) const;
  // Returns when this node sent the last status that the peer is known to have received.
  [[nodiscard]] std::optional<TimePoint> get_echo_time(const std::string& node_name) const;
  // Returns whether the node has stopped receiving from this one, according to its echoes.
  [[nodiscard]] bool is_unreachable(const std::string& node_name) const;
  // Returns whether the last echo is older than a working link allows, or absent.
  [[nodiscard]] bool is_echo_overdue(const std::string& node_name) const;
  // Returns the oldest checkpoint of any peer, after which it may need this node's WAL.
  [[nodiscard]] Lsn get_needed_lsn() const;

 private:
  struct Peer {
    std::string address;
    std::uint16_t heartbeat_port = 0;
    std::optional<PeerStatus> status;
    TimePoint send_time;  // Of `status`.
    std::optional<TimePoint> echo_time;
    TimePoint echo_change_time;
    std::optional<TimePoint> first_send_time;  // See StatusEcho.
    TimePoint first_receive_time;
    LatencyWindow round_trips;
    TimePoint delay_time;      // See PeerLatency::time_since_delay.
    bool has_refused = false;  // Since its last status.
    std::deque<Incarnation> ended_incarnations;
    std::unique_ptr<PeerSubscription> subscription;
    std::unique_ptr<PeerChannel> watcher;  // Its subscription to this node.
  };

  void update_peers();
  void update_heartbeat_roles();
  void subscribe_to_peer(const std::string& name, Peer& peer);
  [[nodiscard]] StatusMessage make_message() const;
  void broadcast_padded_status(bool requests_echo);
  void broadcast_message(const StatusMessage& status_message);
  void handle_status_message(const std::string& node_name, Peer& peer,
                             const StatusMessage& message);
  void handle_status(const std::string& node_name, Peer& peer, PeerStatus status);
  void handle_busy_notice(const std::string& node_name);
  void handle_crash_notice(const std::string& node_name, const CrashNotice& notice);

  NodeContext& context_;
  PairRegister& register_;
  std::function<PeerStatus()> make_status_;
  std::function<void(const PeerStatus&)> on_status_;
  std::map<std::string, Peer> peers_;
  TimePoint broadcast_time_;
  HeartbeatMonitor heartbeats_;
};

}  // namespace holdfast
