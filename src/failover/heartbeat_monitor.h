#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "failover/heartbeat_tracker.h"
#include "failover/heartbeat_transport.h"
#include "replication/node_context.h"

namespace holdfast {

// Runs a HeartbeatTracker on the thread of a HeartbeatTransport. Each datagram ends in an HMAC with
// the node secret. The public functions are for the write thread.
class HeartbeatMonitor {
 public:
  struct Peers {
    HeartbeatRoles roles;
    std::vector<std::string> addresses;
  };

  HeartbeatMonitor(NodeContext& context, const HeartbeatTransportFactory& create_transport);

  void set_peers(Peers peers);

  // Returns 0 if this node exchanges no heartbeats.
  [[nodiscard]] std::uint16_t get_port() const { return transport_ ? transport_->get_port() : 0; }

  // See HeartbeatTracker.
  [[nodiscard]] bool is_partner_lost(const Member& partner) const {
    return lost_partner_ == partner.incarnation;
  }
  [[nodiscard]] HeartbeatLoss get_loss() const { return loss_; }
  [[nodiscard]] Duration get_timeout() const { return timeout_; }

 private:
  bool exchange_heartbeats(HeartbeatTransport& transport, Duration elapsed_time);
  void add_datagram(std::string_view datagram);

  NodeContext& context_;
  const SecretRing secret_;

  std::mutex mutex_;
  std::optional<Peers> next_peers_;  // Guarded by mutex_.
  std::atomic<Incarnation> lost_partner_{};
  std::atomic<HeartbeatLoss> loss_{};
  std::atomic<Duration> timeout_;

  // Only the transport's thread uses these two.
  HeartbeatTracker tracker_;
  std::vector<std::string> addresses_;

  std::unique_ptr<HeartbeatTransport> transport_;  // Null if heartbeats would save no time.
};

}  // namespace holdfast
