#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/encoding.h"
#include "protocol/handshake.h"
#include "replication/node_context.h"
#include "replication/peer_messages.h"

namespace holdfast {

// An authenticated connection between two nodes. A DecodeError from on_message is a protocol
// violation, which is logged and closes the connection.
class PeerChannel {
 public:
  // `peer_name` is for the log, and is empty if unknown.
  PeerChannel(NodeContext& context, std::unique_ptr<Connection> transport, HandshakeRole role,
              const std::string& peer_name = {});

  // Connects to a configured peer and sends `request`.
  static std::unique_ptr<PeerChannel> connect_to(NodeContext& context, const std::string& node_name,
                                                 const PeerRequest& request);
  static std::unique_ptr<PeerChannel> connect_to_address(NodeContext& context,
                                                         const std::string& address,
                                                         const PeerRequest& request);
  // Until the request is sent, the peer answers each empty message with one.
  static std::unique_ptr<PeerChannel> connect_without_request(NodeContext& context,
                                                              const std::string& node_name);

  // Passes the channel to another owner in the same process, whose clock then measures its silence.
  void set_clock(const RunningClock& clock) { clock_ = &clock; }

  // May be called again, also from a handler. Handlers may destroy the channel.
  void set_handlers(ConnectionHandlers handlers);
  void send_message(std::string_view message) {
    if (connection_) connection_->send_message(message);
  }
  void send_message_parts(std::span<const std::string_view> parts) {
    if (connection_) connection_->send_message_parts(parts);
  }
  void close_connection() { connection_.reset(); }

  [[nodiscard]] bool is_open() const { return connection_ != nullptr; }
  // Precondition of these: is_open().
  void enable_notices() { connection_->enable_notices(); }
  [[nodiscard]] std::size_t get_unsent_size() const { return connection_->get_unsent_size(); }
  [[nodiscard]] TimePoint get_last_receive_time() const {
    return std::max(creation_time_, connection_->get_last_receive_time());
  }
  [[nodiscard]] Duration get_silence() const {
    return clock_->get_time_since(get_last_receive_time());
  }
  // The timeout exceeds failure_timeout, so a connection outlives any delay that changes no role.
  [[nodiscard]] bool has_timed_out() const { return get_silence() > 2 * context_.timeouts.failure; }

 private:
  void handle_message(std::string_view message);
  void handle_closure(CloseReason reason);

  NodeContext& context_;
  const RunningClock* clock_ = &context_.clock;
  TimePoint creation_time_;
  std::shared_ptr<const ConnectionHandlers> handlers_;
  std::unique_ptr<Connection> connection_;
};

// A subscription to one peer, renewed on a new connection whenever the old one closes or is silent.
class PeerSubscription {
 public:
  // None of these may destroy the subscription.
  struct Handlers {
    std::function<PeerRequest()> make_request;  // Called for each connection.
    std::function<void(std::string_view message)> on_message;
    std::function<void(CloseReason reason)> on_closed;
  };

  // Connects in the next loop iteration, or uses `prepared_channel`, which has had no request.
  PeerSubscription(NodeContext& context, std::string node_name, Handlers handlers,
                   std::unique_ptr<PeerChannel> prepared_channel = nullptr);

  void handle_tick();
  // Skips the delay before the next attempt, if there is no connection.
  void connect_soon();
  // Drops `message` unless is_established().
  void send_message(std::string_view message);

  // Returns whether the peer has answered on the current connection.
  [[nodiscard]] bool is_established() const { return is_established_; }
  // Returns the time since the peer last sent on an established connection, or since construction.
  [[nodiscard]] Duration get_silence() const;

 private:
  void open_channel();
  void handle_closure(CloseReason reason);

  NodeContext& context_;
  std::string node_name_;
  Handlers handlers_;
  std::unique_ptr<PeerChannel> prepared_channel_;
  std::unique_ptr<PeerChannel> channel_;
  bool is_established_ = false;
  TimePoint last_receive_time_;
  Duration reconnect_delay_{};
  Timer reconnect_timer_;
};

// Accepts connections from the other nodes, and hands each over with its request.
class PeerListener {
 public:
  using RequestHandler = std::function<void(const PeerRequest&, std::unique_ptr<PeerChannel>)>;

  // Throws std::runtime_error if the peer address cannot be bound.
  PeerListener(NodeContext& context, RequestHandler on_request);

  void handle_tick();

 private:
  void accept_connection(std::unique_ptr<Connection> transport);

  NodeContext& context_;
  RequestHandler on_request_;
  std::list<std::unique_ptr<PeerChannel>> unidentified_channels_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace holdfast
