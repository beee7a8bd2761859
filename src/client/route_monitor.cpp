#include "client/route_monitor.h"

#include <algorithm>

namespace holdfast {
namespace {

constexpr Duration kMinProbeDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxProbeDelay = std::chrono::milliseconds(800);
constexpr int kMaxProbeCount = 4;
// Together with the delay, less than one TCP retransmission timeout.
constexpr Duration kMinReceiptTimeout = std::chrono::milliseconds(100);
constexpr Duration kMaxReceiptTimeout = std::chrono::milliseconds(800);
constexpr int kMaxSearchCount = 3;
constexpr int kSlowHeartbeatFactor = 3;
// A new route restarts a transfer, so this doubles each time until the requests are answered.
constexpr Duration kMinTransferTimeout = std::chrono::milliseconds(1500);
constexpr int kMaxInterruptedTransferCount = 6;

}  // namespace

Duration RouteMonitor::get_probe_delay() const {
  const int factor = (owner_.has_slow_heartbeats() ? kSlowHeartbeatFactor : 1) << probe_count_;
  return std::min(factor * kMinProbeDelay, kMaxProbeDelay);
}

Duration RouteMonitor::get_receipt_timeout() const {
  const int factor = (owner_.has_slow_heartbeats() ? kSlowHeartbeatFactor : 1) << search_count_;
  return std::min(factor * kMinReceiptTimeout, kMaxReceiptTimeout);
}

void RouteMonitor::restart_watch() {
  probe_count_ = 0;
  if (phase_ != Phase::kWatching) return;
  has_progress_ = false;
  timer_.start_after(get_probe_delay());
}

void RouteMonitor::end_probe() {
  search_count_ = std::clamp(search_count_ + (is_searching() ? 1 : -1), 0, kMaxSearchCount);
  probe_count_ = is_searching() ? 0 : std::min(probe_count_ + 1, kMaxProbeCount);
  phase_ = Phase::kWatching;
  has_progress_ = false;
  tunnels_by_relay_address_.clear();
  timer_.start_after(get_probe_delay());
}

bool RouteMonitor::extend_probe_for_transfer() {
  if (owner_.has_partial_message()) record_transfer();
  const TimePoint deadline =
      transfer_time_ + (1 << interrupted_transfer_count_) * kMinTransferTimeout;
  if (deadline <= loop_.get_time()) return false;
  phase_ = Phase::kAwaitingTransfer;
  timer_.start_at(deadline);
  return true;
}

void RouteMonitor::check_route() {
  if (!owner_.has_unanswered_messages()) interrupted_transfer_count_ = 0;
  if (phase_ == Phase::kProbing && owner_.has_serving_primary() && extend_probe_for_transfer())
    return;
  if (phase_ == Phase::kAwaitingTransfer)
    interrupted_transfer_count_ =
        std::min(interrupted_transfer_count_ + 1, kMaxInterruptedTransferCount);
  if (phase_ != Phase::kWatching || !owner_.has_serving_primary()) {
    phase_ = Phase::kSearching;
    open_tunnels();
    timer_.start_after(2 * get_probe_delay());
  } else if (std::exchange(has_progress_, false)) {
    search_count_ = std::max(search_count_ - 1, 0);
    if (owner_.has_unanswered_messages()) timer_.start_after(get_probe_delay());
  } else if (owner_.has_unanswered_messages()) {
    phase_ = Phase::kProbing;
    owner_.request_receipt();
    timer_.start_after(get_receipt_timeout());
  }
}

void RouteMonitor::open_tunnels() {
  probe_count_ = 0;
  for (const auto& [relay_address, multiplexer] : owner_.list_carriers()) {
    std::unique_ptr<Connection>& tunnel = tunnels_by_relay_address_[relay_address];
    if (tunnel) continue;
    tunnel = multiplexer->open_tunnel();
    tunnel->set_handlers(
        {.on_message = [this, address = relay_address](
                           std::string_view bytes) { handle_answer(address, bytes); },
         .on_closed = [this, address = relay_address](
                          CloseReason) { tunnels_by_relay_address_.erase(address); }});
    tunnel->send_message(encode_value(ClientEnvelope{ReceiptRequest{}}));
  }
}

void RouteMonitor::handle_answer(const std::string& relay_address, std::string_view bytes) {
  auto entry = tunnels_by_relay_address_.extract(relay_address);
  NodeEnvelope envelope;
  try {
    envelope = decode_value<NodeEnvelope>(bytes);
  } catch (const DecodeError&) {
    return;  // The tunnel closes.
  }
  if (const auto* receipt = std::get_if<Receipt>(&envelope))
    owner_.offer_tunnel(std::move(entry.mapped()), entry.key(), receipt->status);
}

}  // namespace holdfast
