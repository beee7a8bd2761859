#include "client/node_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace holdfast {
namespace {

constexpr Duration kMinReconnectDelay = std::chrono::milliseconds(2);
constexpr Duration kReassemblyRetryDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxHeartbeatInterval = std::chrono::minutes(1);
// With slow heartbeats, the number of connection attempts per interval while there is no primary.
constexpr int kUrgentAttemptsPerInterval = 8;
// One for each heartbeat. A link that loses 10% of its packets rarely passes this many in a row.
constexpr int kRequiredPromptReceiptCount = 20;

}  // namespace

PrimaryRouter::NodeLink::NodeLink(PrimaryRouter& router, std::string address)
    : router_(router), address_(std::move(address)), reconnect_delay_(kMinReconnectDelay) {
  start_connection();
}

PrimaryRouter::NodeLink::NodeLink(PrimaryRouter& router, std::string relay_address,
                                  std::unique_ptr<Connection> tunnel)
    : router_(router),
      address_(std::move(relay_address)),
      is_tunnel_(true),
      reconnect_delay_(kMinReconnectDelay) {
  adopt_connection(std::move(tunnel));
  send_hello();
}

void PrimaryRouter::NodeLink::report_last_commit() {
  if (std::exchange(reported_commit_, router_.last_commit_) == router_.last_commit_) return;
  send_envelope(encode_value(ClientEnvelope{router_.last_commit_}));
}

void PrimaryRouter::NodeLink::report_last_promotion() {
  if (has_sent_hello_) send_envelope(encode_value(ClientEnvelope{router_.last_promotion_}));
}

void PrimaryRouter::NodeLink::handle_outage() {
  if (!connection_ && router_.has_slow_heartbeats()) schedule_reconnect();
}

Duration PrimaryRouter::NodeLink::get_heartbeat_interval() const {
  return std::max(options_.heartbeat_interval, announced_interval_);
}

Duration PrimaryRouter::NodeLink::get_silence_timeout(Duration slow_interval) const {
  return std::max(options_.silence_timeout, kMaxSilentIntervalCount * slow_interval);
}

void PrimaryRouter::NodeLink::start_connection() {
  adopt_connection(router_.open_connection(
      address_, get_silence_timeout(router_.get_slow_heartbeat_interval()),
      {.on_authenticated = [this] { handle_authentication(); },
       .on_failed = [this](const HandshakeFailure& failure) { log_failure(failure.message); }}));
}

void PrimaryRouter::NodeLink::adopt_connection(std::unique_ptr<Connection> connection) {
  connection_ = std::move(connection);
  message_time_ = connection_->get_last_receive_time();
  fragments_.emplace(*connection_, options_.reassembly_budget);
  connection_->set_handlers({
      .on_message = [this](std::string_view bytes) { handle_bytes(bytes); },
      .on_closed = [this](CloseReason) { drop_connection(); },
  });
}

void PrimaryRouter::NodeLink::handle_authentication() {
  if (!router_.is_relayed()) return send_hello();
  prompt_receipt_count_ = 0;
  request_trial_receipt();
  set_heartbeat_interval({});
}

void PrimaryRouter::NodeLink::send_hello() {
  send_envelope(
      encode_value(ClientEnvelope{ClientHello{router_.client_id_, ++router_.connection_count_}}));
  has_sent_hello_ = true;
  fragments_->send_acknowledgement();
  report_last_promotion();
  reported_commit_.reset();
  report_last_commit();
  set_heartbeat_interval({});
}

void PrimaryRouter::NodeLink::request_trial_receipt() {
  trial_request_time_ = router_.loop_.get_time();
  send_envelope(encode_value(ClientEnvelope{ReceiptRequest{}}));
}

void PrimaryRouter::NodeLink::handle_trial_receipt(NodeStatus node_status) {
  const RouteMonitor& monitor = router_.monitor_;
  const bool is_prompt = std::exchange(trial_request_time_, std::nullopt) >
                         router_.loop_.get_time() - monitor.get_receipt_timeout();
  prompt_receipt_count_ = is_prompt ? prompt_receipt_count_ + 1 : 0;
  const bool would_replace_working_tunnel = router_.is_relayed() && !monitor.is_searching() &&
                                            node_status == router_.get_primary_status();
  if (!would_replace_working_tunnel || prompt_receipt_count_ >= kRequiredPromptReceiptCount)
    send_hello();
}

void PrimaryRouter::NodeLink::set_heartbeat_interval(Duration interval) {
  announced_interval_ = interval;
  silence_detector_ = {};
  schedule_heartbeat();
}

void PrimaryRouter::NodeLink::handle_bytes(std::string_view bytes) {
  message_time_ = connection_->get_last_receive_time();
  NodeEnvelope envelope;
  try {
    envelope = decode_value<NodeEnvelope>(bytes);
    if (const auto* fragment = std::get_if<PayloadFragment>(&envelope)) {
      fragments_->handle_fragment(*fragment);
      record_fragment();
      return acknowledge_fragments();
    }
  } catch (const DecodeError& error) {
    log_failure(std::string("invalid message: ") + error.what());
    drop_connection();
    return;
  }
  reconnect_delay_ = kMinReconnectDelay;
  last_failure_.clear();
  if (const auto* heartbeat = std::get_if<HeartbeatInterval>(&envelope)) {
    set_heartbeat_interval(std::clamp(heartbeat->interval, {}, kMaxHeartbeatInterval));
  } else if (std::holds_alternative<FragmentAcknowledgement>(envelope)) {
    record_fragment();
    fragments_->handle_acknowledgement();
  } else if (const auto* frame = std::get_if<TunnelFrame>(&envelope)) {
    if (tunnels_) tunnels_->handle_frame(*frame);
  } else if (has_sent_hello_) {
    if (!tunnels_) start_carrying_tunnels();
    router_.handle_envelope(*this, envelope);
  } else if (const auto* receipt = std::get_if<Receipt>(&envelope)) {
    handle_trial_receipt(receipt->status);
  }
}

void PrimaryRouter::NodeLink::start_carrying_tunnels() {
  const auto send_frame = [this](const TunnelFrame& frame) {
    send_envelope(encode_value(ClientEnvelope{frame}));
  };
  tunnels_.emplace(router_.loop_,
                   TunnelMultiplexer::Carrier{send_frame, [this] { return get_unsent_size(); }});
}

void PrimaryRouter::NodeLink::record_fragment() {
  if (router_.primary_ != this) return;
  router_.monitor_.record_progress();
  router_.monitor_.record_transfer();
}

void PrimaryRouter::NodeLink::acknowledge_fragments() {
  if (fragments_ && !fragments_->acknowledge_fragments())
    reassembly_timer_.start_after(kReassemblyRetryDelay);
}

void PrimaryRouter::NodeLink::handle_heartbeat_timer() {
  if (silence_detector_.measure_silence(*connection_, get_heartbeat_interval()) >=
      get_silence_timeout(announced_interval_)) {
    log_failure("no heartbeat within silence_timeout");
    drop_connection();
    return;
  }
  schedule_heartbeat();
  if (!has_sent_hello_) {
    if (!trial_request_time_) request_trial_receipt();
    return;
  }
  if (router_.outage_start_) report_last_commit();
  const bool is_primary_silent =
      router_.primary_ == this && router_.loop_.get_time() - connection_->get_last_receive_time() >
                                      get_heartbeat_interval() * 5 / 4;
  send_envelope(encode_value(is_primary_silent ? ClientEnvelope{SilenceReport{}}
                                               : ClientEnvelope{ClientHeartbeat{}}));
}

// All links to one pair share a phase, also between the threads and processes of a machine, so
// each side wakes once for all of them. Different pairs spread over the interval, and so do the
// thousands of links with slow heartbeats.
void PrimaryRouter::NodeLink::schedule_heartbeat() {
  const Duration interval = get_heartbeat_interval();
  const std::uint64_t phase_seed = interval > options_.heartbeat_interval
                                       ? to_integer(router_.client_id_)
                                       : std::hash<std::string>()(options_.pair_name);
  const Duration phase(phase_seed % interval.count());
  const TimePoint now = router_.loop_.get_time();
  heartbeat_timer_.start_at(now + interval - (now.time_since_epoch() + phase) % interval);
}

void PrimaryRouter::NodeLink::drop_connection() {
  tunnels_.reset();
  fragments_.reset();
  connection_.reset();
  has_sent_hello_ = false;
  heartbeat_timer_.cancel();
  if (!is_tunnel_) schedule_reconnect();
  reconnect_delay_ = std::min(2 * reconnect_delay_, options_.max_reconnect_delay);
  router_.handle_status(*this, {});
}

// Slow heartbeats mean that thousands of other clients have lost this node too.
void PrimaryRouter::NodeLink::schedule_reconnect() {
  const Duration min_delay = router_.get_slow_heartbeat_interval() /
                             (router_.outage_start_ ? kUrgentAttemptsPerInterval : 1);
  // The jitter spreads their reconnects.
  const Duration half_delay = std::max(reconnect_delay_, min_delay) / 2;
  const auto random_value = router_.random_.generate_value<std::uint32_t>();
  reconnect_timer_.start_after(half_delay + Duration(random_value % (half_delay.count() + 1)));
}

void PrimaryRouter::NodeLink::log_failure(const std::string& cause) {
  if (std::exchange(last_failure_, cause) == cause) return;
  spdlog::warn("connection {} node {} of pair {} failed: {}", is_tunnel_ ? "through" : "to",
               address_, options_.pair_name, cause);
}

}  // namespace holdfast
