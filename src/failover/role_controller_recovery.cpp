// The steps of RoleController that failover/recovery.h selects.

#include <fmt/core.h>

#include <algorithm>

#include "failover/record_change.h"
#include "failover/role_controller.h"
#include "replication/data_copy.h"
#include "replication/superseded_data.h"

namespace holdfast {
namespace {

// Returns whether two other nodes have every commit of `log` on disk. Only then may data be removed
// before its replacement is complete, because the source could be lost meanwhile.
bool is_data_dispensable(const LogDescription& log, const auto& live_peers) {
  if (log.condition != DataCondition::kIntact) return false;
  return std::ranges::count_if(live_peers, [&](const PeerStatus& peer) {
           return peer.log.condition == DataCondition::kIntact && peer.log.data_id == log.data_id &&
                  peer.log.durable_lsn >= log.end_position.lsn &&
                  peer.log.end_position >= log.end_position && !log.has_diverged_commits(peer.log);
         }) >= 2;
}

}  // namespace

// The data is created only after the record has fixed its id, and recovery then starts it.
void RoleController::execute_transition(const transition::Bootstrap&) {
  const LogDescription log = resources_.describe_log();
  const RestorePoint start = log.restore_point.value_or(RestorePoint{});
  Configuration origin = configuration_;
  origin.epoch = start.position.epoch;
  origin.data_id = log.restore_point ? log.data_id : context_.random.generate_value<DataId>();
  propose_roles(make_single_member_configuration(origin, context_.self, start.position,
                                                 std::max(start.published_lsn, log.published_lsn)));
}

void RoleController::execute_transition(const transition::CreateData&) {
  context_.logger.info("creating the data of a new pair");
  LocalData::initialize_directory(context_, configuration_.data_id);
  resources_.close_data(DataCondition::kClosed);
}

void RoleController::execute_transition(const transition::OpenLog&) { resources_.open_log(); }

void RoleController::execute_transition(const transition::Recover& recover) {
  if (fetch_missing_slot_log(std::nullopt)) return;
  context_.record_mark(CoverageMark::kRecoveryStarted);
  set_activity("recovering");
  const Position start_position = resources_.prepare_promotion();
  // A forced promotion may leave the published LSN to the log.
  const Lsn published_lsn =
      configuration_.epoch == configuration_.forced_epoch
          ? std::max(recover.published_lsn, resources_.get_data()->get_state()->get_published_lsn())
          : recover.published_lsn;
  if (!start_epoch(start_position, published_lsn, EpochKind::kRecovery)) return;
  context_.record_mark(CoverageMark::kRecoveryFinished);
  role_log_.record_role(Role::kPrimary, register_.get_epoch(),
                        fmt::format("recovered at {} in {:.1f} ms, because no member was running",
                                    format_position(start_position), get_elapsed_milliseconds()));
}

void RoleController::execute_transition(const transition::StopServing& stop) {
  role_log_.record_role(Role::kSpare, configuration_.epoch,
                        "stopped serving, because " + stop.cause);
  is_standby_ = false;
  if (PrimaryStream* primary = resources_.get_primary()) {
    primary->disable_commits();
    primary->stop_serving();
  }
  // The log must show an operator the commits that this history has acknowledged.
  resources_.get_data()->get_log().sync_entries();
  discard_state();
}

void RoleController::execute_transition(const transition::Follow& follow) {
  if (fetch_missing_slot_log(follow.source)) return;
  const LocalData& data = *resources_.get_data();
  const Position end_position = data.get_log().get_end_position();
  if (follow.common_lsn < end_position.lsn) {
    if (data.get_state() != nullptr) {
      context_.record_mark(CoverageMark::kDivergedStateDiscarded);
      context_.logger.info(
          "rebuilding the state, because it is past LSN {}, where node {} diverges",
          to_integer(follow.common_lsn), follow.source.node_name);
      discard_state();
      return;
    }
    context_.record_mark(CoverageMark::kLogTruncationStarted);
    context_.logger.info("truncating the log from {} to LSN {}, where node {} diverges",
                         format_position(end_position), to_integer(follow.common_lsn),
                         follow.source.node_name);
    resources_.truncate_log(follow.common_lsn);
  }
  if (data.get_state() == nullptr) {
    context_.record_mark(CoverageMark::kWalReplayStarted);
    set_activity("replaying the WAL");
  }
  resources_.start_following(follow.source);
  context_.logger.info("following node {} from {}", follow.source.node_name,
                       format_position(data.get_log().get_end_position()));
}

void RoleController::execute_transition(const transition::CopyData& copy) {
  // After the loss of a zone, many copies at once would slow the members on this machine.
  const std::shared_ptr<void> slot = context_.options.try_acquire_copy_slot();
  if (!slot && configuration_.standby && !configuration_.has_member(context_.self.node_name)) {
    report_step({.activity = "waiting for other nodes of this machine to finish copying",
                 .is_waiting = true});
    context_.scheduler.sleep_for(context_.timeouts.late_message);
    return;
  }
  context_.record_mark(copy.mark);
  report_step({.activity = fmt::format("copying the data from node {}, because {}",
                                       copy.source.node_name, copy.cause),
               .is_waiting = true});
  resources_.stop_following();
  const auto is_source_alive = [&] {
    if (copy.site_source) return register_.get_record().has_site_role(SiteRole::kReplica);
    return std::ranges::count(peers_.get_live_statuses(), copy.source, &PeerStatus::member) > 0;
  };
  // The commits of corrupt data are unknown, but the source was selected because it has them all.
  LogDescription log = resources_.describe_log();
  if (log.condition != DataCondition::kIntact) {
    for (const PeerStatus& peer : peers_.get_live_statuses()) {
      if (peer.member == copy.source) log = peer.log;
    }
  }
  // Corrupt files have no description, but this process may have seen them follow the promotion.
  const bool keeps_old_files =
      copy.keeps_old_files &&
      (copy.site_source || resources_.get_closed_end_epoch() < configuration_.forced_epoch);
  const auto can_remove_old_data = [&] {
    return !keeps_old_files && is_data_dispensable(log, peers_.get_live_statuses());
  };
  const auto [address, pair_id] =
      copy.site_source
          ? *copy.site_source
          : SiteSource{context_.peer_addresses.at(copy.source.node_name), configuration_.pair_id};
  const std::unique_ptr<CheckpointImporter> importer = fetch_data_copy(
      context_, {copy.source, address, pair_id},
      {is_source_alive, can_remove_old_data, [this] { discard_state(); },
       [this](const std::string& message) {
         report_step({.activity = message, .operator_action = OperatorAction::kRepairNode});
       }});
  if (!importer) {
    context_.scheduler.sleep_for(context_.timeouts.failure);
    return;
  }
  discard_state();
  if (keeps_old_files) {
    if (const auto prefix = set_aside_data(
            context_.disk, copy.site_source ? copy.site_epoch : configuration_.forced_epoch)) {
      context_.logger.warn(
          "kept the old files as \"{}*\", because they may hold commits that the forced promotion "
          "gave up",
          *prefix);
    }
  }
  LocalData::install_copy(context_, *importer);
  has_fetched_slot_log_ = false;
  context_.logger.info("installed the data copy in {:.1f} ms", get_elapsed_milliseconds());
}

// Returns true if it has closed the data for a transfer, so that the step must be selected again.
bool RoleController::fetch_missing_slot_log(const std::optional<Member>& preferred_source) {
  const LogDescription log = resources_.describe_log();
  if (log.condition != DataCondition::kIntact || !resources_.get_data()->may_lack_slot_log() ||
      has_fetched_slot_log_) {
    return false;
  }
  // The preferred source may itself lack a part of that WAL.
  std::optional<Member> source;
  Lsn base_lsn = log.end_position.lsn;
  for (const PeerStatus& peer : peers_.get_live_statuses()) {
    const bool is_preferred = peer.member == preferred_source;
    if (peer.log.data_id != log.data_id ||
        (!is_preferred && !peer.log.contains_position(log.end_position)))
      continue;
    if (peer.log.base_lsn < base_lsn || (source && is_preferred && peer.log.base_lsn == base_lsn)) {
      source = peer.member;
      base_lsn = peer.log.base_lsn;
    }
  }
  if (!source) return false;
  report_step(
      {.activity = "copying the WAL of the replication slots from node " + source->node_name,
       .is_waiting = true});
  discard_state();
  has_fetched_slot_log_ = fetch_slot_log(context_, *source, log.end_position, [&] {
    return std::ranges::count(peers_.get_live_statuses(), *source, &PeerStatus::member) > 0;
  });
  if (!has_fetched_slot_log_) context_.scheduler.sleep_for(context_.timeouts.failure);
  return true;
}

}  // namespace holdfast
