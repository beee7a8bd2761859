#include "replication/client_relay.h"

#include <utility>

namespace holdfast {
namespace {

// A tunnel whose receiver is this far behind is closed, and its client resends.
constexpr std::size_t kMaxUnsentSize = std::size_t{256} << 20;
constexpr Duration kTrunkIdleTimeout = std::chrono::seconds(10);

}  // namespace

ClientRelay::Trunk::Trunk(NodeContext& context, std::unique_ptr<PeerChannel> channel,
                          std::function<void(std::unique_ptr<Connection>)> on_accept)
    : channel_(std::move(channel)) {
  tunnels_.emplace(
      context.loop,
      TunnelMultiplexer::Carrier{
          .send_frame =
              [this](const TunnelFrame& frame) { channel_->send_message(encode_value(frame)); },
          .get_unsent_size = [this] { return channel_->get_unsent_size(); },
          .on_accept = std::move(on_accept)});
  const auto handle_message = [this](std::string_view message) {
    if (!message.empty()) tunnels_->handle_frame(decode_value<TunnelFrame>(message));
  };
  channel_->set_handlers(
      {.on_message = handle_message, .on_closed = [this](CloseReason) { tunnels_.reset(); }});
}

bool ClientRelay::Trunk::exchange_heartbeats(Duration silence_timeout) {
  channel_->send_message({});
  return channel_->is_open() && channel_->get_silence() < silence_timeout;
}

void ClientRelay::set_primary(const std::string& node_name) {
  if (primary_name_ == node_name) return;
  primary_name_ = node_name;
  primary_trunk_.reset();
}

void ClientRelay::relay_tunnel(std::unique_ptr<Connection> client_tunnel) {
  if (primary_name_.empty() || primary_name_ == context_.self.node_name) return;
  if (!primary_trunk_ || primary_trunk_->get_tunnels() == nullptr) {
    primary_trunk_.emplace(context_,
                           PeerChannel::connect_to(context_, primary_name_,
                                                   {context_.options.pair_id, RelayRequest{}}),
                           nullptr);
  }
  last_use_time_ = context_.loop.get_time();
  const auto splice = splices_.insert(
      splices_.end(), {std::move(client_tunnel), primary_trunk_->get_tunnels()->open_tunnel()});
  const auto forward_messages = [&](Connection& source, Connection& destination) {
    const auto forward_message = [this, splice, &destination](std::string_view message) {
      destination.send_message(message);
      if (destination.get_unsent_size() > kMaxUnsentSize) splices_.erase(splice);
    };
    source.set_handlers({.on_message = forward_message,
                         .on_closed = [this, splice](CloseReason) { splices_.erase(splice); }});
  };
  forward_messages(*splice->client_tunnel, *splice->primary_tunnel);
  forward_messages(*splice->primary_tunnel, *splice->client_tunnel);
}

void ClientRelay::accept_trunk(std::unique_ptr<PeerChannel> channel) {
  accepted_trunks_.emplace_back(
      context_, std::move(channel),
      [this](std::unique_ptr<Connection> tunnel) { clients_.accept_tunnel(std::move(tunnel)); });
}

void ClientRelay::handle_tick() {
  const TimePoint now = context_.loop.get_time();
  const Duration silence_timeout = context_.timeouts.relay_silence;
  accepted_trunks_.remove_if(
      [&](Trunk& trunk) { return !trunk.exchange_heartbeats(silence_timeout); });
  if (!splices_.empty()) last_use_time_ = now;
  if (primary_trunk_ && (now - last_use_time_ > kTrunkIdleTimeout ||
                         !primary_trunk_->exchange_heartbeats(silence_timeout))) {
    primary_trunk_.reset();
  }
}

}  // namespace holdfast
