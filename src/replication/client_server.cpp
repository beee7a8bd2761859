#include "replication/client_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace holdfast {
namespace {

// A misconfigured client reconnects many times a second.
constexpr Duration kMinWarningInterval = std::chrono::seconds(10);
// No request goes to a follower, and a new primary announces itself at once.
constexpr std::uint64_t kFollowerHeartbeatFactor = 3;
constexpr std::size_t kMaxTunnelCountPerClient = 4;

}  // namespace

ClientServer::ClientServer(EventLoop& loop, Network& network, Random& random,
                           ClientServerOptions options, ClientServerHandlers handlers)
    : loop_(loop),
      random_(random),
      options_(std::move(options)),
      handshake_options_{.cluster_secret = options_.cluster_secret,
                         .pair_name = options_.pair_name,
                         .purpose = ConnectionPurpose::kSession,
                         .timeout = options_.silence_timeout,
                         .pair_id = options_.pair_id},
      handlers_(std::move(handlers)),
      heartbeat_timer_(loop, [this] { handle_heartbeat_timer(); }),
      listener_(network.listen_on(options_.listen_address, [this](auto transport) {
        accept_connection(std::move(transport));
      })) {
  heartbeat_timer_.start_after(options_.heartbeat_interval);
}

ClientServer::~ClientServer() = default;

void ClientServer::set_status(NodeStatus status) {
  if (std::exchange(status_, status) == status) return;
  send_status(fast_peers_);
  if (peers_by_client_id_.size() == fast_peers_.size()) return;
  unannounced_group_count_ = kSlowGroupCount;
  announcement_timer_.start_soon();
}

void ClientServer::set_last_promotion(const PromotionNotice& promotion) {
  if (std::exchange(last_promotion_, promotion) == promotion) return;
  for (const auto& [client_id, peer] : peers_by_client_id_) send_last_promotion(*peer);
}

void ClientServer::send_last_promotion(const Peer& peer) {
  if (!last_promotion_ || !peer.accepts_promotion_notices) return;
  peer.connection->send_message(encode_value(NodeEnvelope{*last_promotion_}));
}

void ClientServer::send_message(ClientId client_id, EngineMessage&& message) {
  const auto entry = peers_by_client_id_.find(client_id);
  if (entry == peers_by_client_id_.end() || !is_primary_state(status_.state)) return;
  Peer& peer = *entry->second;
  auto* reply = std::get_if<Reply>(&message);
  std::shared_ptr<const std::string> payload;
  if (reply != nullptr && needs_fragments(reply->payload.size()) && peer.accepts_fragments) {
    payload = std::make_shared<const std::string>(std::exchange(reply->payload, {}));
  } else if (!std::holds_alternative<SessionEndNotice>(message)) {
    return send_whole_message(peer, status_.epoch, message);
  }
  // A client would ignore a SessionEndNotice that overtook the session's reply.
  peer.fragments->send_payload(std::move(payload),
                               [this, &peer, epoch = status_.epoch, message = std::move(message)] {
                                 send_whole_message(peer, epoch, message);
                               });
}

void ClientServer::send_last_commit(Peer& peer) {
  if (!peer.sent_commit || *peer.sent_commit == last_commit_) return;
  peer.sent_commit = last_commit_;
  append_encoded(encode_buffer_, NodeEnvelope{last_commit_});
  peer.connection->send_message(encode_buffer_);
  encode_buffer_.clear();
}

void ClientServer::send_whole_message(Peer& peer, Epoch epoch, const EngineMessage& message) {
  send_last_commit(peer);
  const std::string_view rest = start_node_envelope(encode_buffer_, epoch, message);
  peer.connection->send_message_parts(std::array<std::string_view, 2>{encode_buffer_, rest});
  clear_encode_buffer(encode_buffer_);
}

std::vector<ClientId> ClientServer::get_connected_clients() const {
  std::vector<ClientId> client_ids;
  client_ids.reserve(peers_by_client_id_.size());
  for (const auto& [client_id, peer] : peers_by_client_id_) client_ids.push_back(client_id);
  return client_ids;
}

std::size_t ClientServer::count_heard_clients(absl::FunctionRef<bool(TimePoint)> is_recent) const {
  return peers_by_client_id_.size() - std::ranges::count_if(fast_peers_, [&](const Peer& peer) {
           return peer.is_tunnel || peer.has_reported_silence ||
                  !is_recent(peer.connection->get_last_receive_time());
         });
}

void ClientServer::accept_connection(std::unique_ptr<Connection> transport) {
  add_peer(authenticate_connection(
      std::move(transport), HandshakeRole::kAcceptor, handshake_options_, loop_, random_,
      {.on_failed = [this](const HandshakeFailure& failure) { log_rejection(failure.message); }}));
}

void ClientServer::accept_tunnel(std::unique_ptr<Connection> tunnel) {
  add_peer(std::move(tunnel)).is_tunnel = true;
}

ClientServer::Peer& ClientServer::add_peer(std::unique_ptr<Connection> connection) {
  auto owned_peer = std::make_unique<Peer>();
  Peer& peer = *owned_peer;
  peer.accept_number = ++accept_count_;
  peer.connection = std::move(connection);
  peer.fragments.emplace(*peer.connection);
  peer.connection->set_max_message_size(kMaxEnvelopeSize);
  peer.connection->set_handlers({
      .on_message = [this, &peer](std::string_view bytes) { handle_envelope(peer, bytes); },
      .on_closed = [this, &peer](CloseReason) { remove_peer(peer); },
  });
  unidentified_peers_.push_back(peer);
  peers_by_accept_number_.emplace(peer.accept_number, std::move(owned_peer));
  return peer;
}

void ClientServer::handle_tunnel_frame(Peer& peer, const TunnelFrame& frame) {
  if (!peer.tunnels) {
    Connection& connection = *peer.connection;
    const auto relay_tunnel = [this, &peer](std::unique_ptr<Connection> tunnel) {
      if (handlers_.on_tunnel && peer.tunnels->get_tunnel_count() <= kMaxTunnelCountPerClient)
        handlers_.on_tunnel(std::move(tunnel));
    };
    peer.tunnels = std::make_unique<TunnelMultiplexer>(
        loop_, TunnelMultiplexer::Carrier{
                   .send_frame =
                       [&connection](const TunnelFrame& reply) {
                         connection.send_message(encode_value(NodeEnvelope{reply}));
                       },
                   .get_unsent_size = [&connection] { return connection.get_unsent_size(); },
                   .on_accept = relay_tunnel});
  }
  peer.tunnels->handle_frame(frame);
}

void ClientServer::handle_envelope(Peer& peer, std::string_view bytes) {
  ClientEnvelope envelope;
  try {
    envelope = decode_value<ClientEnvelope>(bytes);
    const bool is_hello = std::holds_alternative<ClientHello>(envelope) ||
                          std::holds_alternative<WorkerHello>(envelope);
    if (peer.transfer_timer) throw DecodeError("no message may precede the answer to WorkerHello");
    if (std::holds_alternative<ReceiptRequest>(envelope))
      return peer.connection->send_message(encode_value(NodeEnvelope{Receipt{status_}}));
    if (peer.is_tunnel && (std::holds_alternative<WorkerHello>(envelope) ||
                           std::holds_alternative<TunnelFrame>(envelope)))
      throw DecodeError("a tunnel cannot carry WorkerHello or TunnelFrame");
    if (is_hello == peer.hello.has_value()) {
      throw DecodeError("ClientHello must be the first message, and be sent once");
    }
    if (const auto* fragment = std::get_if<PayloadFragment>(&envelope)) {
      peer.fragments->handle_fragment(*fragment);
    }
  } catch (const DecodeError& error) {
    log_rejection(std::string("invalid message: ") + error.what());
    remove_peer(peer);
    return;
  }
  if (auto* message = std::get_if<ClientMessage>(&envelope)) {
    if (auto* request = std::get_if<Request>(message);
        request != nullptr && peer.fragments->has_payload()) {
      request->payload = peer.fragments->take_payload();
    }
    if (is_primary_state(status_.state)) {
      handlers_.on_message(peer.hello->client_id, std::move(*message));
    }
  } else if (std::holds_alternative<FragmentAcknowledgement>(envelope)) {
    peer.accepts_fragments = true;
    peer.fragments->handle_acknowledgement();
  } else if (std::holds_alternative<ClientHeartbeat>(envelope)) {
    peer.has_reported_silence = false;
  } else if (std::holds_alternative<SilenceReport>(envelope)) {
    peer.has_reported_silence = true;
  } else if (const auto* ended = std::get_if<ClientEndNotice>(&envelope)) {
    if (handlers_.on_client_end && is_primary_state(status_.state))
      std::ranges::for_each(ended->client_ids, handlers_.on_client_end);
  } else if (const auto* frame = std::get_if<TunnelFrame>(&envelope)) {
    handle_tunnel_frame(peer, *frame);
  } else if (const auto* hello = std::get_if<ClientHello>(&envelope)) {
    identify_peer(peer, *hello);
  } else if (const auto* worker_hello = std::get_if<WorkerHello>(&envelope)) {
    peer.transfer_timer.emplace(
        loop_, [this, &peer, copy = *worker_hello] { transfer_connection(peer, copy); });
    peer.transfer_timer->start_soon();
  } else if (const auto* promotion = std::get_if<PromotionNotice>(&envelope)) {
    if (!std::exchange(peer.accepts_promotion_notices, true)) send_last_promotion(peer);
    if (handlers_.on_promotion_notice) handlers_.on_promotion_notice(*promotion);
  } else if (const auto* notice = std::get_if<CommitNotice>(&envelope)) {
    peer.sent_commit.emplace();
    if (!check_commit_notice(*notice)) remove_peer(peer);
  }
}

bool ClientServer::check_commit_notice(const CommitNotice& notice) {
  if (!handlers_.on_commit_notice || handlers_.on_commit_notice(notice)) return true;
  log_rejection("the log lacks a commit that a client or a node has seen");
  return false;
}

void ClientServer::transfer_connection(Peer& peer, WorkerHello hello) {
  std::unique_ptr<Connection> connection = std::move(peer.connection);
  remove_peer(peer);
  if (!check_commit_notice(hello.last_commit) || !peers_by_client_id_.contains(hello.client_id) ||
      !on_worker_connection_) {
    return;
  }
  connection->leave_loop();
  on_worker_connection_(hello, std::move(connection));
}

void ClientServer::identify_peer(Peer& peer, const ClientHello& hello) {
  const auto [entry, is_new_client] = peers_by_client_id_.try_emplace(hello.client_id, &peer);
  if (!is_new_client) {
    if (entry->second->hello->connection_number > hello.connection_number) {
      remove_peer(peer);
      return;
    }
    const std::uint64_t replaced_number = std::exchange(entry->second, &peer)->accept_number;
    peers_by_accept_number_.erase(replaced_number);
  }
  peer.hello = hello;
  peer.unlink();
  if (peers_by_client_id_.size() <= kMaxFastClientCount) {
    fast_peers_.push_back(peer);
  } else {
    slow_peer_groups_.at(peer.accept_number % kSlowGroupCount).push_back(peer);
    peer.connection->send_message(encode_value(
        NodeEnvelope{HeartbeatInterval{int{kSlowGroupCount} * options_.heartbeat_interval}}));
  }
  peer.connection->send_message(encode_value(NodeEnvelope{status_}));
  if (is_new_client) handlers_.on_connection_change(hello.client_id, true);
}

void ClientServer::remove_peer(Peer& peer) {
  const std::optional<ClientHello> hello = peer.hello;
  const std::uint64_t accept_number = peer.accept_number;
  peers_by_accept_number_.erase(accept_number);
  if (!hello) return;
  peers_by_client_id_.erase(hello->client_id);
  handlers_.on_connection_change(hello->client_id, false);
}

// One group per loop iteration, so that the admission of a standby proceeds meanwhile.
void ClientServer::announce_to_next_slow_group() {
  send_status(slow_peer_groups_.at(--unannounced_group_count_));
  if (unannounced_group_count_ > 0) announcement_timer_.start_soon();
}

void ClientServer::send_status(const PeerList& peers) {
  const std::string envelope = encode_value(NodeEnvelope{status_});
  for (const Peer& peer : peers) peer.connection->send_message(envelope);
}

void ClientServer::handle_heartbeat_timer() {
  heartbeat_timer_.start_after(options_.heartbeat_interval);
  exchange_heartbeats(unidentified_peers_, options_.heartbeat_interval, options_.silence_timeout,
                      false);
  ++interval_count_;
  const bool is_status_due =
      is_primary_state(status_.state) || interval_count_ % kFollowerHeartbeatFactor == 0;
  exchange_heartbeats(fast_peers_, options_.heartbeat_interval, options_.silence_timeout,
                      is_status_due);
  PeerList& slow_peers = slow_peer_groups_.at(interval_count_ % kSlowGroupCount);
  const Duration slow_interval = int{kSlowGroupCount} * options_.heartbeat_interval;
  exchange_heartbeats(slow_peers, slow_interval, kMaxSilentIntervalCount * slow_interval, true);
  if (peers_by_client_id_.size() <= kMaxFastClientCount) speed_up_heartbeats(slow_peers);
}

void ClientServer::exchange_heartbeats(PeerList& peers, Duration interval, Duration silence_timeout,
                                       bool is_status_due) {
  const std::string envelope = encode_value(NodeEnvelope{status_});
  for (auto entry = peers.begin(); entry != peers.end();) {
    Peer& peer = *entry++;
    if (peer.silence_detector.measure_silence(*peer.connection, interval) >= silence_timeout) {
      log_rejection("no heartbeat within silence_timeout");
      remove_peer(peer);
    } else if (is_status_due) {
      peer.connection->send_message(envelope);
      if (status_.state == ServingState::kServing) send_last_commit(peer);
    }
  }
}

void ClientServer::speed_up_heartbeats(PeerList& slow_peers) {
  for (Peer& peer : slow_peers) {
    peer.silence_detector = {};
    peer.connection->send_message(encode_value(NodeEnvelope{HeartbeatInterval{}}));
  }
  fast_peers_.splice(fast_peers_.end(), slow_peers);
}

void ClientServer::log_rejection(std::string_view cause) {
  const TimePoint now = loop_.get_time();
  if (last_warning_time_ && now - *last_warning_time_ < kMinWarningInterval) return;
  last_warning_time_ = now;
  spdlog::warn("closed a client connection on {}: {}", options_.listen_address, cause);
}

}  // namespace holdfast
