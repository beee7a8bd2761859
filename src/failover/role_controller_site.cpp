// The steps of RoleController that failover/site_policy.h selects.

#include <fmt/core.h>

#include "common/versions.h"
#include "failover/forced_promotion.h"
#include "failover/record_change.h"
#include "failover/recovery.h"
#include "failover/role_controller.h"
#include "failover/site_policy.h"

namespace holdfast {

// Like an eviction, the record settles the pending commits. No node serves under it.
void RoleController::execute_transition(const transition::DemoteSite& demote) {
  if (!confirm_transition(demote)) return;
  set_activity("becoming a replica");
  // The last replies leave meanwhile.
  if (configuration_.has_site_role(SiteRole::kDraining))
    context_.scheduler.sleep_for(context_.timeouts.late_message);
  const Lsn published_lsn = resources_.get_primary()->disable_commits();
  resources_.demote_primary();
  const Position end_position = resources_.prepare_promotion();
  Configuration next = make_single_member_configuration(
      configuration_, context_.self, end_position,
      configuration_.standby ? published_lsn : configuration_.published_lsn);
  set_published_epoch(next, configuration_, resources_.describe_log());
  next.site->role = SiteRole::kReplica;
  const bool is_chosen = propose_roles(next);
  resources_.get_source()->set_mirror(nullptr);
  role_log_.record_role(
      Role::kSpare, register_.get_epoch(),
      is_chosen ? fmt::format("the pair became a replica at {}", format_position(end_position))
                : "deposed by node " + register_.get_record().primary.node_name);
}

void RoleController::execute_transition(const transition::FollowOtherSite&) {
  resources_.stop_following_pair();
  const PeerStatus self = make_status_();
  // No epoch follows that of the demotion, so nothing truncates a log that ends in it.
  if (self.log.condition == DataCondition::kIntact &&
      self.log.end_position.epoch >= configuration_.start_position.epoch)
    resources_.get_data()->advance_stable_lsn(self.log.end_position.lsn);
  const std::vector<PeerStatus> live_peers = peers_.get_live_statuses();
  const PeerStatus* relay = find_site_relay(self, live_peers);
  if (const SiteReceiver* receiver = resources_.get_site_receiver()) {
    const bool prefers_relay = relay != nullptr && context_.loop.get_time() >= next_relay_time_;
    if (!receiver->is_exhausted() && !prefers_relay)
      return context_.role_event.wait_for_notification();
    resources_.stop_following();
    // The relay passes the end of this log meanwhile.
    context_.scheduler.sleep_for(context_.timeouts.late_message);
    return;
  }
  if (site_link_ == SiteLink::kNone) {
    site_link_ = SiteLink::kCatchingUp;
    peers_.broadcast_status();
    context_.scheduler.sleep_for(context_.timeouts.late_message);
    return;
  }
  if (self.log.condition == DataCondition::kIntact) resources_.load_state();

  std::vector<SiteSource> sources;
  if (relay != nullptr)
    sources.push_back(
        {context_.peer_addresses.at(relay->member.node_name), configuration_.pair_id});
  if (relay == nullptr || self.log.condition == DataCondition::kIntact) {
    for (std::string& address : site_monitor_.list_source_addresses())
      sources.push_back({std::move(address), configuration_.site->pair_id});
  }
  if (follow_first_source(sources)) return;
  if (relay == nullptr && !sources.empty()) site_link_ = SiteLink::kUnreachable;
  context_.scheduler.sleep_for(context_.timeouts.late_message);
}

// Returns false if no source is usable. A copy is made only if no source has the WAL.
bool RoleController::follow_first_source(const std::vector<SiteSource>& sources) {
  using Action = OfferDecision::Action;
  std::string failure =
      sources.empty() ? "the creation of the replica was interrupted" : "none of its nodes answers";
  std::optional<transition::CopyData> copy;
  for (const SiteSource& source : sources) {
    auto connection = connect_to_site_source(context_, source.address, source.pair_id, [this] {
      return !register_.get_record().has_site_role(SiteRole::kReplica);
    });
    if (!register_.get_record().has_site_role(SiteRole::kReplica)) return true;
    if (!connection) continue;
    const SiteOffer& offer = connection->offer;
    const bool is_relay = source.pair_id == configuration_.pair_id;
    const std::string description =
        fmt::format("node {}{}", offer.source.node_name, is_relay ? "" : " of the other site");
    auto [action, cause] = decide_on_offer(resources_.describe_log(), configuration_, offer);
    if (action == Action::kFollow &&
        (offer.is_current || offer.log.end_position > resources_.describe_log().end_position)) {
      resources_.start_following_site(std::move(connection->channel));
      site_link_ = SiteLink::kCatchingUp;
      next_relay_time_ = is_relay ? TimePoint::max()
                                  : context_.loop.get_time() + context_.timeouts.site_relay_retry;
      if (offer.is_current) {
        report_step({.activity = "replicating from " + description, .is_waiting = true});
        return true;
      }
      // A node without a primary gives what it has, and the next one may have more.
      context_.role_event.wait_until([&] {
        const SiteReceiver& receiver = *resources_.get_site_receiver();
        return receiver.is_exhausted() || receiver.get_complete_time();
      });
      resources_.stop_following();
      copy.reset();
    }
    if (action == Action::kFollow) {
      failure = "it has no primary";
    } else if (action == Action::kDecline) {
      failure = fmt::format("{} is not usable: {}", description, cause);
    } else if (!copy) {
      copy = {.source = offer.source,
              .mark = CoverageMark::kCopyToEmptyNode,
              .cause = std::move(cause),
              .keeps_old_files = action == Action::kCopyAndKeepFiles,
              .site_source = source,
              .site_epoch = offer.log.end_position.epoch};
    }
  }
  if (!copy) {
    // A promotion, which the loss of the other site may need, starts with a change of the record.
    const QuorumState quorum = register_.get_quorum_state();
    report_step(
        quorum == QuorumState::kUnconfirmedMajority
            ? wait_for_quorum(quorum)
            : transition::Remain{.activity = "waiting for the other site, because " + failure,
                                 .is_waiting = true});
    return false;
  }
  site_link_ = SiteLink::kCatchingUp;
  execute_transition(*copy);
  return true;
}

void RoleController::execute_transition(const transition::LeaveOtherSite&) {
  resources_.stop_following();
  site_link_ = SiteLink::kNone;
}

void RoleController::execute_transition(const transition::PromoteSite&) {
  set_activity("becoming the primary of the promoted site");
  const Position start_position = resources_.prepare_promotion();
  Configuration next = make_promoted_configuration(
      configuration_, context_.self, resources_.describe_log(), start_position, context_.random);
  // A witness may remember a commit of a deposed lineage, which must not bind the new one.
  for (const WitnessedCommit& commit : make_status_().missing_commits) {
    if (commit.position.epoch >= next.first_binding_epoch &&
        is_log_deposed({.end_position = commit.position}, configuration_))
      start_lineage(next, commit.position.epoch, context_.random);
  }
  next.stream_version = kReplicationVersion;
  if (!propose_roles(next)) return;
  context_.forced_epoch = next.forced_epoch;
  resources_.start_epoch(next.epoch, EpochKind::kRecovery, next.published_lsn, std::nullopt);
  role_log_.record_role(Role::kPrimary, next.epoch,
                        fmt::format("the pair became the source at {} in {:.1f} ms",
                                    format_position(start_position), get_elapsed_milliseconds()));
}

bool RoleController::is_drained() const {
  if (!configuration_.has_site_role(SiteRole::kDraining) || resources_.get_primary() == nullptr)
    return false;
  const ReplicatedState& state = *resources_.get_data()->get_state();
  return !state.find_oldest_transaction_time() && state.list_pending_commits().empty();
}

SiteLink RoleController::get_site_link() const {
  const SiteReceiver* receiver = resources_.get_site_receiver();
  return receiver != nullptr && receiver->get_complete_time() ? SiteLink::kCurrent : site_link_;
}

}  // namespace holdfast
