#include "failover/peer_monitor.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "common/overloaded.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxEndedIncarnationCount = 8;
constexpr std::size_t kMaxCrashLabelCount = 16;

using WatchMessage = NoticeOrMessage<StatusMessage>;

}  // namespace

PeerMonitor::PeerMonitor(NodeContext& context, PairRegister& pair_register,
                         const HeartbeatTransportFactory& create_heartbeat_transport,
                         std::function<PeerStatus()> make_status,
                         std::function<void(const PeerStatus&)> on_status)
    : context_(context),
      register_(pair_register),
      make_status_(std::move(make_status)),
      on_status_(std::move(on_status)),
      heartbeats_(context, create_heartbeat_transport) {
  update_peers();
}

void PeerMonitor::update_peers() {
  const Configuration& record = register_.get_record();
  std::erase_if(peers_, [&](const auto& entry) {
    return !record.has_data_node(entry.first) ||
           entry.second.address != context_.peer_addresses.at(entry.first);
  });
  for (const Voter& voter : record.voters) {
    if (voter.is_arbiter || voter.node_name == context_.self.node_name) continue;
    if (const auto [entry, is_new] = peers_.try_emplace(voter.node_name); is_new) {
      entry->second.address = context_.peer_addresses.at(voter.node_name);
      subscribe_to_peer(entry->first, entry->second);
    }
  }
}

void PeerMonitor::subscribe_to_peer(const std::string& name, Peer& peer) {
  const auto handle_message = [this, &name, &peer](std::string_view message) {
    std::visit(
        Overloaded{[&](const StatusMessage& status) { handle_status_message(name, peer, status); },
                   [&](const BusyNotice&) { handle_busy_notice(name); },
                   [&](const CrashNotice& notice) { handle_crash_notice(name, notice); }},
        decode_value<WatchMessage>(message));
  };
  const auto handle_closure = [this, &peer](CloseReason reason) {
    if (reason == CloseReason::kRefused && !std::exchange(peer.has_refused, true)) {
      context_.role_event.notify_all();
    }
  };
  peer.subscription = std::make_unique<PeerSubscription>(
      context_, name,
      PeerSubscription::Handlers{.make_request =
                                     [this] {
                                       return PeerRequest{context_.options.pair_id,
                                                          WatchRequest{context_.self.node_name}};
                                     },
                                 .on_message = handle_message,
                                 .on_closed = handle_closure});
}

void PeerMonitor::accept_watcher(const WatchRequest& request,
                                 std::unique_ptr<PeerChannel> channel) {
  channel->set_handlers({.on_message = [](std::string_view) {}});
  const auto entry = peers_.find(request.node_name);
  if (entry == peers_.end()) {
    context_.logger.debug("node \"{}\" connected, but is not a known peer", request.node_name);
    return;
  }
  channel->send_message(encode_value(WatchMessage(make_message())));
  channel->enable_notices();
  entry->second.watcher = std::move(channel);
  entry->second.subscription->connect_soon();
}

StatusMessage PeerMonitor::make_message() const {
  StatusMessage message{.status = make_status_(),
                        .send_time = context_.loop.get_time(),
                        .heartbeat_port = heartbeats_.get_port()};
  // A status is due after two ticks. A longer hold is a pause, which the round trip must show.
  const Duration max_hold_time = context_.timeouts.tick * 9 / 4;
  for (const auto& [node_name, peer] : peers_) {
    if (!peer.status) continue;
    message.echoes.push_back(
        {peer.status->member, peer.send_time, peer.first_send_time,
         std::min(message.send_time - peer.first_receive_time, max_hold_time)});
  }
  return message;
}

void PeerMonitor::broadcast_status() { broadcast_message(make_message()); }

void PeerMonitor::request_echoes() { broadcast_padded_status(true); }

void PeerMonitor::broadcast_padded_status(bool requests_echo) {
  StatusMessage message = make_message();
  message.requests_echo = requests_echo;
  message.padding.resize(kEchoPaddingSize);
  broadcast_message(message);
}

void PeerMonitor::broadcast_message(const StatusMessage& status_message) {
  broadcast_time_ = context_.loop.get_time();
  const std::string message = encode_value(WatchMessage(status_message));
  for (auto& [node_name, peer] : peers_) {
    peer.first_send_time.reset();
    // A peer that does not read needs no queue of old statuses.
    if (peer.watcher && peer.watcher->is_open() &&
        peer.watcher->get_unsent_size() <= 16 * message.size()) {
      peer.watcher->send_message(message);
    }
  }
}

void PeerMonitor::update_heartbeat_roles() {
  const Configuration& record = register_.get_record();
  HeartbeatMonitor::Peers next{
      .roles = {.self = context_.self.incarnation, .is_primary = record.primary == context_.self}};
  if (record.standby && (next.roles.is_primary || record.standby == context_.self))
    next.roles.partner = (next.roles.is_primary ? *record.standby : record.primary).incarnation;
  for (const auto& [node_name, peer] : peers_) {
    if (peer.heartbeat_port == 0 || !record.has_spare()) continue;
    const PeerStatus& status = *peer.status;
    next.addresses.push_back(
        fmt::format("{}:{}", peer.address.substr(0, peer.address.rfind(':')), peer.heartbeat_port));
    next.roles.peers.push_back(status.member.incarnation);
    if (!record.has_member(node_name) && status.has_volatile_state && !status.is_stopping)
      next.roles.ready_spares.push_back(status.member.incarnation);
  }
  heartbeats_.set_peers(std::move(next));
}

void PeerMonitor::handle_tick() {
  update_peers();
  update_heartbeat_roles();
  for (auto& [node_name, peer] : peers_) {
    peer.subscription->handle_tick();
    if (is_echo_overdue(node_name)) peer.delay_time = context_.loop.get_time();
    peer.round_trips.advance_time(context_.loop.get_time(), context_.timeouts.latency_interval);
  }
  if (context_.loop.get_time() - broadcast_time_ > context_.timeouts.status_interval) {
    broadcast_status();
  }
}

void PeerMonitor::handle_status_message(const std::string& node_name, Peer& peer,
                                        const StatusMessage& message) {
  handle_status(node_name, peer, message.status);
  peer.send_time = message.send_time;
  peer.heartbeat_port = message.heartbeat_port;
  if (!peer.first_send_time) {
    peer.first_send_time = message.send_time;
    peer.first_receive_time = context_.loop.get_time();
  }
  const auto echo = std::ranges::find(message.echoes, context_.self, &StatusEcho::peer);
  if (echo != message.echoes.end()) {
    if (std::exchange(peer.echo_time, echo->send_time) != echo->send_time) {
      peer.echo_change_time = context_.loop.get_time();
    }
    if (echo->first_send_time) {
      const Duration round_trip =
          context_.clock.get_time_since(*echo->first_send_time) - echo->hold_time;
      peer.round_trips.add_sample(round_trip);
      if (round_trip >= context_.timeouts.tick) {
        peer.delay_time = context_.loop.get_time();
      }
    }
  }
  if (message.requests_echo) broadcast_padded_status(false);
}

void PeerMonitor::handle_status(const std::string& node_name, Peer& peer, PeerStatus status) {
  if (status.member.node_name != node_name) {
    throw DecodeError(fmt::format("the address of node \"{}\" is answered by node \"{}\"",
                                  node_name, status.member.node_name));
  }
  if (peer.status && peer.status->member != status.member) {
    peer.ended_incarnations.push_back(peer.status->member.incarnation);
    if (peer.ended_incarnations.size() > kMaxEndedIncarnationCount) {
      peer.ended_incarnations.pop_front();
    }
  }
  register_.get_voter().adopt_record(status.configuration);
  on_status_(status);
  peer.status = std::move(status);
  peer.has_refused = false;
  context_.role_event.notify_all();
}

// A busy spare must not delay the detection of a member's failure.
void PeerMonitor::handle_busy_notice(const std::string& node_name) {
  if (register_.get_record().has_member(node_name)) {
    context_.clock.suspend_for(context_.timeouts.busy_notice_extension);
  }
}

// The notice precedes the closure of its connection, and so the takeover.
void PeerMonitor::handle_crash_notice(const std::string& node_name, const CrashNotice& notice) {
  context_.logger.error("node {} crashed while running a request", node_name);
  context_.crash_labels.push_back(notice.label);
  if (context_.crash_labels.size() > kMaxCrashLabelCount) context_.crash_labels.pop_front();
}

std::vector<PeerStatus> PeerMonitor::get_live_statuses() const {
  std::vector<PeerStatus> statuses;
  for (const auto& [node_name, peer] : peers_) {
    if (peer.status && !peer.has_refused &&
        peer.subscription->get_silence() < context_.timeouts.failure) {
      statuses.push_back(*peer.status);
    }
  }
  return statuses;
}

bool PeerMonitor::has_reachable_primary() const {
  return std::ranges::any_of(get_live_statuses(), &PeerStatus::is_primary);
}

const PeerStatus* PeerMonitor::find_last_status(const std::string& node_name) const {
  const auto entry = peers_.find(node_name);
  return entry != peers_.end() && entry->second.status ? &*entry->second.status : nullptr;
}

std::vector<PeerLatency> PeerMonitor::list_latencies() const {
  std::vector<PeerLatency> latencies;
  latencies.reserve(peers_.size());
  for (const auto& [node_name, peer] : peers_) {
    latencies.push_back(
        {node_name, peer.round_trips.get_range(),
         is_echo_overdue(node_name) ? Duration{} : context_.loop.get_time() - peer.delay_time});
  }
  return latencies;
}

PeerActivity PeerMonitor::get_activity() const {
  PeerActivity activity;
  for (const auto& [node_name, link] : register_.get_links()) {
    if (register_.get_record().find_voter(node_name) == nullptr) continue;
    activity.silences_by_peer[node_name] = link.get_silence();
    activity.addresses_by_peer[node_name] = link.get_address();
  }
  for (const auto& [node_name, peer] : peers_) {
    activity.silences_by_peer[node_name] = peer.subscription->get_silence();
  }
  return activity;
}

bool PeerMonitor::is_known_dead(const Member& member) const {
  const PeerMeasurements measurements = measure_peer(member);
  return measurements.has_refused_connection || measurements.has_restarted;
}

PeerMeasurements PeerMonitor::measure_peer(const Member& member) const {
  const auto entry = peers_.find(member.node_name);
  if (entry == peers_.end()) return {};
  const Peer& peer = entry->second;
  PeerMeasurements measurements{
      .has_refused_connection = peer.has_refused,
      .has_restarted = std::ranges::count(peer.ended_incarnations, member.incarnation) > 0};
  if (heartbeats_.is_partner_lost(member))
    measurements.heartbeat_timeout = heartbeats_.get_timeout();
  if (peer.echo_time) {
    measurements.echo_age = context_.clock.get_time_since(*peer.echo_time);
    measurements.time_since_new_echo = context_.clock.get_time_since(peer.echo_change_time);
  }
  return measurements;
}

std::optional<TimePoint> PeerMonitor::get_echo_time(const std::string& node_name) const {
  const auto entry = peers_.find(node_name);
  return entry != peers_.end() ? entry->second.echo_time : std::nullopt;
}

bool PeerMonitor::is_unreachable(const std::string& node_name) const {
  return measure_peer({.node_name = node_name}).echo_age >= context_.timeouts.echo;
}

bool PeerMonitor::is_echo_overdue(const std::string& node_name) const {
  const std::optional<TimePoint> echo_time = get_echo_time(node_name);
  return !echo_time || context_.clock.get_time_since(*echo_time) >= context_.timeouts.overdue_echo;
}

Lsn PeerMonitor::get_needed_lsn() const {
  Lsn needed_lsn{std::numeric_limits<std::uint64_t>::max()};
  for (const auto& [node_name, peer] : peers_) {
    needed_lsn = std::min(needed_lsn, peer.status ? peer.status->log.checkpoint_lsn : Lsn{});
  }
  return needed_lsn;
}

}  // namespace holdfast
