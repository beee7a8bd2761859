#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/primary_router.h"
#include "protocol/fragment_channel.h"
#include "protocol/silence_detector.h"
#include "protocol/tunnel_multiplexer.h"

namespace holdfast {

// A router's connection to one node, replaced whenever it fails or falls silent. Or a tunnel to the
// primary, which is not replaced.
//
// A node keeps only the connection with a client's latest ClientHello. So while the route is a
// tunnel, a new direct connection to the primary sends none until it has proved to be reliable.
class PrimaryRouter::NodeLink {
 public:
  NodeLink(PrimaryRouter& router, std::string address);
  NodeLink(PrimaryRouter& router, std::string relay_address, std::unique_ptr<Connection> tunnel);

  [[nodiscard]] const std::string& get_address() const { return address_; }
  [[nodiscard]] Duration get_announced_interval() const { return announced_interval_; }
  [[nodiscard]] bool is_tunnel() const { return is_tunnel_; }
  // Returns null until the node has sent its status on the current connection.
  [[nodiscard]] TunnelMultiplexer* get_tunnels() { return tunnels_ ? &*tunnels_ : nullptr; }

  // Precondition of these five: the node has been sent ClientHello on the current connection.
  [[nodiscard]] FragmentChannel& get_fragments() { return *fragments_; }
  [[nodiscard]] std::size_t get_unsent_size() const { return connection_->get_unsent_size(); }
  [[nodiscard]] bool has_partial_message() const {
    return connection_->get_last_receive_time() > message_time_;
  }
  void send_envelope(std::string_view envelope) { connection_->send_message(envelope); }
  void report_last_commit();

  void report_last_promotion();
  // Shortens a long reconnect delay, because this node may be the next primary.
  void handle_outage();
  void drop_connection();

  NodeStatus status;

 private:
  [[nodiscard]] Duration get_heartbeat_interval() const;
  [[nodiscard]] Duration get_silence_timeout(Duration slow_interval) const;
  void start_connection();
  void adopt_connection(std::unique_ptr<Connection> connection);
  void handle_authentication();
  void send_hello();
  void request_trial_receipt();
  void handle_trial_receipt(NodeStatus node_status);
  void set_heartbeat_interval(Duration interval);
  void handle_bytes(std::string_view bytes);
  void start_carrying_tunnels();
  void record_fragment();
  void acknowledge_fragments();
  void handle_heartbeat_timer();
  void schedule_heartbeat();
  void schedule_reconnect();
  void log_failure(const std::string& cause);

  PrimaryRouter& router_;
  const ClientOptions& options_ = router_.options_;
  std::string address_;
  bool is_tunnel_ = false;
  std::unique_ptr<Connection> connection_;
  std::optional<FragmentChannel> fragments_;
  std::optional<TunnelMultiplexer> tunnels_;
  bool has_sent_hello_ = false;
  std::optional<TimePoint> trial_request_time_;  // Of the unanswered ReceiptRequest.
  int prompt_receipt_count_ = 0;                 // Consecutive ones.
  TimePoint message_time_;                       // When the last whole message arrived.
  std::optional<CommitNotice> reported_commit_;
  SilenceDetector silence_detector_;
  Duration announced_interval_{};  // See HeartbeatInterval.
  Duration reconnect_delay_;
  std::string last_failure_;
  Timer reconnect_timer_{router_.loop_, [this] { start_connection(); }};
  Timer heartbeat_timer_{router_.loop_, [this] { handle_heartbeat_timer(); }};
  Timer reassembly_timer_{router_.loop_, [this] { acknowledge_fragments(); }};
};

}  // namespace holdfast
