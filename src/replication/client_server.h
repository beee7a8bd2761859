#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/credential_ring.h"
#include "common/event_loop.h"
#include "common/network.h"
#include "common/random.h"
#include "protocol/fragment_channel.h"
#include "protocol/handshake.h"
#include "protocol/session_envelopes.h"
#include "protocol/silence_detector.h"
#include "protocol/tunnel_multiplexer.h"

namespace holdfast {

struct ClientServerOptions {
  std::string listen_address;
  SecretRing cluster_secret;
  std::string pair_name;
  PairId pair_id{};
  // A node that is not the primary sends its own heartbeats less often.
  Duration heartbeat_interval = std::chrono::milliseconds(100);
  // A connection that is silent for this long, or takes this long to authenticate, is closed.
  Duration silence_timeout = std::chrono::seconds(5);
};

// Handlers run on the event loop, never inside a call to the server, and must not destroy it.
struct ClientServerHandlers {
  // Called only while the state is not kNotPrimary. Clients resend what is unanswered whenever they
  // see a new primary, epoch or connection.
  std::function<void(ClientId client_id, ClientMessage message)> on_message;
  // Called in every state. A connection that replaces an older one of its client causes no call.
  std::function<void(ClientId client_id, bool is_connected)> on_connection_change;
  // Called in every state. Returns false if the node must not serve the client. Optional.
  std::function<bool(const CommitNotice& notice)> on_commit_notice;
  // Called in every state. Optional.
  std::function<void(const PromotionNotice& notice)> on_promotion_notice;
  // For each id of a ClientEndNotice, while the state is not kNotPrimary. Optional.
  std::function<void(ClientId client_id)> on_client_end;
  // A client asks this node to relay `tunnel` to the primary. Optional.
  std::function<void(std::unique_ptr<Connection> tunnel)> on_tunnel;
};

// The node's end of client connections: authentication, identification, heartbeats and encoding.
// It sends whatever it is given; the caller enforces the reply rule.
class ClientServer {
 public:
  // Starts in the state kNotPrimary. Throws std::runtime_error if the address cannot be bound.
  ClientServer(EventLoop& loop, Network& network, Random& random, ClientServerOptions options,
               ClientServerHandlers handlers);
  ClientServer(const ClientServer&) = delete;
  ClientServer& operator=(const ClientServer&) = delete;
  ~ClientServer();

  // Tells every client if `status` differs from the current one; otherwise costs nothing.
  void set_status(NodeStatus status);
  [[nodiscard]] NodeStatus get_status() const { return status_; }

  // `handler` gets each connection of a connected client whose WorkerHello on_commit_notice has
  // accepted. The connection has left its loop. Without a handler, such connections are closed.
  using WorkerConnectionHandler =
      std::function<void(const WorkerHello&, std::unique_ptr<Connection>)>;
  void set_worker_connection_handler(WorkerConnectionHandler handler) {
    on_worker_connection_ = std::move(handler);
  }

  // Call before sending any message that may depend on the commit.
  void set_last_commit(const CommitNotice& commit) { last_commit_ = commit; }
  [[nodiscard]] const CommitNotice& get_last_commit() const { return last_commit_; }

  // Tells the clients if `promotion` differs from the last one.
  void set_last_promotion(const PromotionNotice& promotion);

  // Stamps `message` with the current epoch. Drops it if the client is not connected or the state
  // is kNotPrimary.
  void send_message(ClientId client_id, EngineMessage&& message);

  // Returns the connected clients in ascending order.
  [[nodiscard]] std::vector<ClientId> get_connected_clients() const;
  // Counts the directly connected clients whose last receive time `is_recent`, and that hear this
  // node. A client with slow heartbeats always counts.
  [[nodiscard]] std::size_t count_heard_clients(absl::FunctionRef<bool(TimePoint)> is_recent) const;

  // Serves a client that another node has authenticated, and whose messages it relays.
  void accept_tunnel(std::unique_ptr<Connection> tunnel);

 private:
  // The ratio of the slow heartbeat interval to the default one.
  static constexpr std::size_t kSlowGroupCount = 50;

  struct Peer : boost::intrusive::list_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    std::uint64_t accept_number = 0;
    std::unique_ptr<Connection> connection;
    std::optional<FragmentChannel> fragments;
    std::optional<ClientHello> hello;
    std::optional<Timer> transfer_timer;      // Present after a WorkerHello.
    std::optional<CommitNotice> sent_commit;  // Absent until the client has sent a CommitNotice.
    bool accepts_promotion_notices = false;
    bool accepts_fragments = false;
    SilenceDetector silence_detector;
    bool is_tunnel = false;
    bool has_reported_silence = false;
    std::unique_ptr<TunnelMultiplexer> tunnels;  // Null until the client opens one.
  };
  using PeerList = boost::intrusive::list<Peer, boost::intrusive::constant_time_size<false>>;

  void send_last_commit(Peer& peer);
  void send_whole_message(Peer& peer, Epoch epoch, const EngineMessage& message);
  void accept_connection(std::unique_ptr<Connection> transport);
  Peer& add_peer(std::unique_ptr<Connection> connection);
  void handle_tunnel_frame(Peer& peer, const TunnelFrame& frame);
  void handle_envelope(Peer& peer, std::string_view bytes);
  void identify_peer(Peer& peer, const ClientHello& hello);
  [[nodiscard]] bool check_commit_notice(const CommitNotice& notice);
  void transfer_connection(Peer& peer, WorkerHello hello);
  void remove_peer(Peer& peer);
  void announce_to_next_slow_group();
  void send_status(const PeerList& peers);
  void send_last_promotion(const Peer& peer);
  void handle_heartbeat_timer();
  void exchange_heartbeats(PeerList& peers, Duration interval, Duration silence_timeout,
                           bool is_status_due);
  void speed_up_heartbeats(PeerList& slow_peers);
  void log_rejection(std::string_view cause);

  EventLoop& loop_;
  Random& random_;
  ClientServerOptions options_;
  HandshakeOptions handshake_options_;
  ClientServerHandlers handlers_;
  WorkerConnectionHandler on_worker_connection_;
  NodeStatus status_;
  CommitNotice last_commit_;
  std::optional<PromotionNotice> last_promotion_;
  std::uint64_t accept_count_ = 0;
  std::uint64_t interval_count_ = 0;
  absl::btree_map<std::uint64_t, std::unique_ptr<Peer>> peers_by_accept_number_;
  absl::btree_map<ClientId, Peer*> peers_by_client_id_;
  // Each peer is in one of these lists. A heartbeat costs two system calls, so 40,000 clients at
  // the default interval would need several cores. The slow groups take turns.
  PeerList unidentified_peers_;
  PeerList fast_peers_;
  std::array<PeerList, kSlowGroupCount> slow_peer_groups_;
  std::string encode_buffer_;
  std::optional<TimePoint> last_warning_time_;
  std::size_t unannounced_group_count_ = 0;
  Timer announcement_timer_{loop_, [this] { announce_to_next_slow_group(); }};
  Timer heartbeat_timer_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace holdfast
