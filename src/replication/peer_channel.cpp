#include "replication/peer_channel.h"

#include <algorithm>

#include "common/check.h"

namespace holdfast {
namespace {

// A frame holds whole engine steps, and one step may hold several copies of the largest value.
constexpr std::size_t kMaxPeerMessageSize = std::size_t{1} << 31;
// An incompatible peer reconnects many times a second.
constexpr Duration kMinWarningInterval = std::chrono::seconds(10);

}  // namespace

PeerChannel::PeerChannel(NodeContext& context, std::unique_ptr<Connection> transport,
                         HandshakeRole role, const std::string& peer_name)
    : context_(context), creation_time_(context.loop.get_time()) {
  const HandshakeOptions options{.cluster_secret = context.options.cluster_secret,
                                 .purpose = ConnectionPurpose::kReplication};
  const auto log_failure = [&context, peer_name](const HandshakeFailure& failure) {
    const TimePoint now = context.loop.get_time();
    const auto [entry, is_first] = context.handshake_warning_times.try_emplace(peer_name, now);
    if (!is_first && now - entry->second < kMinWarningInterval) return;
    entry->second = now;
    context.logger.warn("the handshake with {} failed: {}",
                        peer_name.empty() ? "a connecting peer" : "node " + peer_name,
                        failure.message);
  };
  connection_ = authenticate_connection(std::move(transport), role, options, context.loop,
                                        context.random, {.on_failed = log_failure});
  connection_->set_max_message_size(kMaxPeerMessageSize);
  connection_->set_handlers(
      {.on_message = [this](std::string_view message) { handle_message(message); },
       .on_closed = [this](CloseReason reason) { handle_closure(reason); }});
}

std::unique_ptr<PeerChannel> PeerChannel::connect_to(NodeContext& context,
                                                     const std::string& node_name,
                                                     const PeerRequest& request) {
  std::unique_ptr<PeerChannel> channel = connect_without_request(context, node_name);
  channel->send_message(encode_value(request));
  return channel;
}

std::unique_ptr<PeerChannel> PeerChannel::connect_to_address(NodeContext& context,
                                                             const std::string& address,
                                                             const PeerRequest& request) {
  auto channel = std::make_unique<PeerChannel>(context, context.network.connect_to(address),
                                               HandshakeRole::kInitiator, address);
  channel->send_message(encode_value(request));
  return channel;
}

std::unique_ptr<PeerChannel> PeerChannel::connect_without_request(NodeContext& context,
                                                                  const std::string& node_name) {
  const auto peer = context.peer_addresses.find(node_name);
  HOLDFAST_CHECK(peer != context.peer_addresses.end());
  return std::make_unique<PeerChannel>(context, context.network.connect_to(peer->second),
                                       HandshakeRole::kInitiator, node_name);
}

void PeerChannel::set_handlers(ConnectionHandlers handlers) {
  handlers_ = std::make_shared<const ConnectionHandlers>(std::move(handlers));
}

void PeerChannel::handle_message(std::string_view message) {
  try {
    std::shared_ptr(handlers_)->on_message(message);
  } catch (const DecodeError& error) {
    context_.record_mark(CoverageMark::kInvalidPeerMessage);
    context_.logger.error("closing a peer connection after an invalid message: {}", error.what());
    handle_closure(CloseReason::kFailed);
  }
}

void PeerChannel::handle_closure(CloseReason reason) {
  connection_.reset();
  if (const auto handlers = handlers_; handlers->on_closed) handlers->on_closed(reason);
}

PeerSubscription::PeerSubscription(NodeContext& context, std::string node_name, Handlers handlers,
                                   std::unique_ptr<PeerChannel> prepared_channel)
    : context_(context),
      node_name_(std::move(node_name)),
      handlers_(std::move(handlers)),
      prepared_channel_(std::move(prepared_channel)),
      last_receive_time_(context.loop.get_time()),
      reconnect_timer_(context.loop, [this] { open_channel(); }) {
  if (prepared_channel_) prepared_channel_->set_handlers({.on_message = [](std::string_view) {}});
  reconnect_timer_.start_soon();
}

void PeerSubscription::handle_tick() {
  if (!channel_) return;
  if (is_established_) last_receive_time_ = channel_->get_last_receive_time();
  if (channel_->has_timed_out()) handle_closure(CloseReason::kFailed);
}

void PeerSubscription::connect_soon() {
  if (!channel_) reconnect_timer_.start_at(TimePoint{});
}

void PeerSubscription::send_message(std::string_view message) {
  if (is_established_) channel_->send_message(message);
}

Duration PeerSubscription::get_silence() const {
  if (is_established_) return channel_->get_silence();
  return context_.clock.get_time_since(last_receive_time_);
}

void PeerSubscription::open_channel() {
  const PeerRequest request = handlers_.make_request();  // It may change the peer's address.
  channel_ = std::move(prepared_channel_);
  if (!channel_ || !channel_->is_open())
    channel_ = PeerChannel::connect_without_request(context_, node_name_);
  channel_->send_message(encode_value(request));
  const auto handle_message = [this](std::string_view message) {
    if (message.empty() && !is_established_) return;  // It answers a message before the request.
    is_established_ = true;
    handlers_.on_message(message);
    reconnect_delay_ = {};
  };
  channel_->set_handlers({.on_message = handle_message,
                          .on_closed = [this](CloseReason reason) { handle_closure(reason); }});
}

// The first attempt follows at once, because its refusal is what proves that the peer is dead.
void PeerSubscription::handle_closure(CloseReason reason) {
  channel_.reset();
  is_established_ = false;
  reconnect_timer_.start_after(reconnect_delay_);
  reconnect_delay_ = std::min<Duration>(2 * reconnect_delay_ + std::chrono::milliseconds(1),
                                        4 * get_tick_interval(context_.options));
  handlers_.on_closed(reason);
}

PeerListener::PeerListener(NodeContext& context, RequestHandler on_request)
    : context_(context),
      on_request_(std::move(on_request)),
      listener_(context.network.listen_on(context.options.peer_address,
                                          [this](std::unique_ptr<Connection> transport) {
                                            accept_connection(std::move(transport));
                                          })) {}

void PeerListener::handle_tick() {
  unidentified_channels_.remove_if([&](const std::unique_ptr<PeerChannel>& channel) {
    return !channel->is_open() || channel->has_timed_out();
  });
}

void PeerListener::accept_connection(std::unique_ptr<Connection> transport) {
  const auto entry = unidentified_channels_.insert(
      unidentified_channels_.end(),
      std::make_unique<PeerChannel>(context_, std::move(transport), HandshakeRole::kAcceptor));
  (*entry)->set_handlers({.on_message = [this, entry](std::string_view message) {
    if (message.empty()) return (*entry)->send_message({});
    const auto request = decode_value<PeerRequest>(message);
    std::unique_ptr<PeerChannel> channel = std::move(*entry);
    unidentified_channels_.erase(entry);
    on_request_(request, std::move(channel));
  }});
}

}  // namespace holdfast
