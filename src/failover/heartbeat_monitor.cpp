#include "failover/heartbeat_monitor.h"

#include <utility>

#include "common/encoding.h"
#include "protocol/digest.h"

namespace holdfast {
namespace {

// Bounds the work for a flood of datagrams. The rest waits or is dropped.
constexpr int kMaxDatagramsPerInterval = 256;

}  // namespace

HeartbeatMonitor::HeartbeatMonitor(NodeContext& context,
                                   const HeartbeatTransportFactory& create_transport)
    : context_(context),
      secret_(context.options.node_secret),
      timeout_(context.timeouts.failure),
      tracker_(context.timeouts) {
  if (context.timeouts.min_heartbeat >= context.timeouts.failure) return;
  transport_ = create_transport(context.timeouts.heartbeat_interval,
                                {.on_interval =
                                     [this](HeartbeatTransport& transport, Duration elapsed_time) {
                                       return exchange_heartbeats(transport, elapsed_time);
                                     },
                                 .on_alert = [this] { context_.role_event.notify_all(); }});
}

void HeartbeatMonitor::set_peers(Peers peers) {
  const std::scoped_lock lock(mutex_);
  next_peers_ = std::move(peers);
}

bool HeartbeatMonitor::exchange_heartbeats(HeartbeatTransport& transport, Duration elapsed_time) {
  std::optional<Peers> next_peers;
  {
    const std::scoped_lock lock(mutex_);
    next_peers.swap(next_peers_);
  }
  if (next_peers) {
    tracker_.set_roles(std::move(next_peers->roles));
    addresses_ = std::move(next_peers->addresses);
  }
  for (int count = 0; count < kMaxDatagramsPerInterval; ++count) {
    const std::optional<std::string> datagram = transport.receive_datagram();
    if (!datagram) break;
    add_datagram(*datagram);
  }
  std::string datagram = encode_value(tracker_.finish_interval(elapsed_time));
  datagram += compute_hmac(secret_.get_current(), datagram);
  for (const std::string& address : addresses_) transport.send_datagram(address, datagram);
  timeout_ = tracker_.get_timeout();
  loss_ = tracker_.detect_loss();
  const bool is_lost = loss_ != HeartbeatLoss::kNone;
  lost_partner_ = is_lost ? *tracker_.get_roles().partner : Incarnation{};
  return is_lost;
}

void HeartbeatMonitor::add_datagram(std::string_view datagram) try {
  if (datagram.size() < kDigestSize) return;
  const std::string_view content = datagram.substr(0, datagram.size() - kDigestSize);
  const auto has_signed = [&](const std::string& secret) {
    return are_digests_equal(compute_hmac(secret, content), datagram.substr(content.size()));
  };
  if (std::ranges::any_of(secret_.list_accepted(), has_signed))
    tracker_.add_heartbeat(decode_value<Heartbeat>(content));
} catch (const DecodeError&) {
  return;  // It is from another release, whose connections the handshake refuses with a message.
}

}  // namespace holdfast
