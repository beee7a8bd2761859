#include "failover/failure_detector.h"

#include <algorithm>

namespace holdfast {
namespace {

Duration find_time_since_delay(const PeerStatus* reporter, const std::string& node_name) {
  if (reporter == nullptr) return {};
  const auto entry =
      std::ranges::find(reporter->peer_latencies, node_name, &PeerLatency::node_name);
  return entry != reporter->peer_latencies.end() ? entry->time_since_delay : Duration{};
}

Duration find_time_since_delay(const VoterReply& reply, const std::string& node_name) {
  const auto entry = reply.times_since_delay.find(node_name);
  return entry != reply.times_since_delay.end() ? entry->second : Duration{};
}

}  // namespace

void FailureDetector::update_probe(const Configuration& record) {
  std::optional<Member> partner;
  if (record.primary == context_.self) partner = record.get_mirror();
  if (record.get_mirror() == context_.self) partner = record.primary;
  if (!partner || !is_partner_lost(get_partner_health(), context_.timeouts)) {
    probe_.reset();
  } else if (!probe_ || probe_->get_partner() != *partner) {
    probe_.emplace(context_, peers_, register_, *partner);
  }
}

void FailureDetector::record_silent_partner() {
  suspicion_end_time_ = context_.loop.get_time() + context_.timeouts.suspicion;
}

PartnerHealth FailureDetector::get_partner_health() const {
  const StreamReceiver* receiver = resources_.get_receiver();
  const StreamSource* source = resources_.get_source();
  if (receiver == nullptr && (source == nullptr || !source->get_mirror()))
    return {.is_known_dead = true};
  const Member& partner =
      receiver != nullptr ? receiver->get_source() : source->get_mirror()->member;
  PeerMeasurements measurements = peers_.measure_peer(partner);
  if (receiver != nullptr) {
    measurements.is_connected = receiver->is_established();
    measurements.silence = receiver->get_silence();
    measurements.reported_silence = receiver->get_reported_silence();
    if (measurements.heartbeat_timeout &&
        (context_.loop.get_time() < receiver->get_earliest_takeover_time() || has_stalled_step())) {
      measurements.heartbeat_timeout.reset();
    }
  } else {
    const Acknowledgement& progress = source->get_mirror()->progress;
    measurements.is_connected = source->is_mirror_connected();
    measurements.silence = source->get_mirror_silence();
    measurements.reported_silence = progress.source_silence;
    measurements.disk_wait_time = progress.disk_wait_time;
  }
  measurements.reported_running_silence =
      context_.clock.get_time_since(context_.loop.get_time() - measurements.reported_silence);
  measurements.link_reports = list_link_reports(partner.node_name);
  return get_peer_health(measurements, context_.timeouts);
}

// The state visits every session for this, and a takeover asks many times.
bool FailureDetector::has_stalled_step() const {
  const LocalData& data = *resources_.get_data();
  if (std::exchange(stall_check_lsn_, data.get_applied_lsn()) != data.get_applied_lsn())
    has_stalled_step_ = data.get_state()->get_max_stall_count() > 0;
  return has_stalled_step_;
}

PartnerLoss FailureDetector::get_partner_loss() const {
  if (!probe_) return {};
  // The count includes every client with slow heartbeats, although it may be cut off.
  const auto count_clients = [&](Duration max_silence) {
    return resources_.get_clients().count_heard_clients([&](TimePoint receive_time) {
      return context_.clock.get_time_since(receive_time) < max_silence;
    });
  };
  const std::string& partner_name = probe_->get_partner().node_name;
  const PeerStatus* partner = peers_.find_last_status(partner_name);
  const Configuration& record = register_.get_record();
  const std::vector<LinkReport> reports = list_link_reports(partner_name);
  const auto hears_both_members = [](const LinkReport& report) {
    return report.own_time_since_delay && report.partner_time_since_delay > Duration{};
  };
  return {.duration = probe_->get_duration(),
          .has_reached_third_node = probe_->has_reached_third_node(),
          .has_synced_disk = probe_->has_synced_disk(),
          .has_reachable_client = count_clients(context_.timeouts.late_message) > count_clients({}),
          .client_count = count_clients(context_.timeouts.recent_client),
          .partner_client_count = partner != nullptr ? partner->reachable_client_count : 0,
          .is_repeated = context_.loop.get_time() < suspicion_end_time_ &&
                         !has_better_link(reports, context_.timeouts),
          .link_rating = get_link_rating(partner_name),
          .is_primary_preferred = !record.has_spare() && record.primary != context_.self &&
                                  std::ranges::any_of(reports, hears_both_members)};
}

std::vector<LinkReport> FailureDetector::list_link_reports(const std::string& partner_name) const {
  if (!register_.get_record().has_spare()) return list_arbiter_reports(partner_name);
  std::vector<LinkReport> reports;
  for (const Voter& voter : register_.get_record().voters) {
    const std::string& name = voter.node_name;
    if (voter.is_arbiter || name == partner_name || name == context_.self.node_name) continue;
    const PeerStatus* spare = peers_.find_last_status(name);
    // The spare's heartbeats show the loss of the partner before its statuses do.
    const Duration partner_time =
        peers_.has_spare_lost_partner() ? Duration{} : find_time_since_delay(spare, partner_name);
    if (peers_.is_echo_overdue(name)) {
      // The spare's status is old. If the spare is down, the partner's status shows that.
      const PeerStatus* partner = peers_.find_last_status(partner_name);
      reports.push_back(
          {std::nullopt, std::min(partner_time, find_time_since_delay(partner, name))});
    } else {
      reports.push_back({find_time_since_delay(spare, context_.self.node_name), partner_time,
                         spare->has_volatile_state});
    }
  }
  return reports;
}

std::vector<LinkReport> FailureDetector::list_arbiter_reports(
    const std::string& partner_name) const {
  std::vector<LinkReport> current_reports;
  std::vector<LinkReport> old_reports;
  for (const auto& [node_name, link] : register_.get_links()) {
    const std::optional<VoterReply>& reply = link.get_last_reply();
    if (node_name == partner_name || !reply) continue;
    const Duration partner_time = find_time_since_delay(*reply, partner_name);
    if (link.is_echo_overdue()) {
      old_reports.push_back({std::nullopt, partner_time});
    } else {
      current_reports.push_back(
          {.own_time_since_delay = find_time_since_delay(*reply, context_.self.node_name),
           .partner_time_since_delay = partner_time,
           .justifies_replacement = true});
    }
  }
  // While one arbiter answers, the others are likely to be down.
  return current_reports.empty() ? old_reports : current_reports;
}

}  // namespace holdfast
