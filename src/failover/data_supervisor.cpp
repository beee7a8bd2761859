#include "failover/data_supervisor.h"

#include <algorithm>

#include "failover/recovery.h"
#include "storage/storage_error.h"
#include "txn/version_store.h"

namespace holdfast {
namespace {

// Returns the damage that a reader has found in the WAL that a replication slot needs, or null.
const WriteAheadLog::Damage* find_slot_damage(const LocalData& data) {
  const auto& damage = data.get_log().get_wal().get_damage();
  if (!damage || data.get_state() == nullptr) return nullptr;
  const std::optional<Lsn> slot_lsn =
      data.get_state()->get_versions().get_slot_table().find_retained_lsn();
  return slot_lsn && *slot_lsn <= damage->lsn ? &*damage : nullptr;
}

}  // namespace

std::optional<std::string> DataSupervisor::handle_failure(const std::exception_ptr& failure) {
  std::string message;
  bool is_corruption = false;
  try {
    std::rethrow_exception(failure);
  } catch (const std::exception& error) {
    message = error.what();
    is_corruption = dynamic_cast<const CorruptionError*>(&error) != nullptr;
  }
  if (is_corruption) {
    context_.record_mark(CoverageMark::kCorruptDataDiscarded);
    context_.logger.error("the data is corrupt: {}", message);
    role_log_.record_role(Role::kSpare, register_.get_epoch(),
                          "gave up the role to replace its data");
    restart_incarnation_(DataCondition::kCorrupt);
  } else if (can_replace_oversized_data()) {
    replace_oversized_data(message);
  } else {
    return message;
  }
  return std::nullopt;
}

std::exception_ptr DataSupervisor::check_verification(
    const std::function<PeerStatus()>& make_status, bool is_in_sync) {
  const LocalData* data = resources_.get_data();
  if (data == nullptr) return nullptr;
  std::exception_ptr failure = data->get_verifier().get_failure();
  if (!failure) failure = check_slot_log();
  if (!failure) return nullptr;
  const PeerStatus self = make_status();
  if (self.log.condition != DataCondition::kIntact) return nullptr;
  const bool is_member = self.configuration.has_member(self.member.node_name);
  if (is_member && !is_in_sync && !should_repair_only_member(self, peers_.get_live_statuses())) {
    if (data->get_verifier().get_failure()) data->get_verifier().start_repair();
    return nullptr;
  }
  // The pair would stand still until the record can be changed.
  if (is_member && register_.get_quorum_state() != QuorumState::kReachable) return nullptr;
  return failure;
}

// Only a data copy replaces damaged WAL. The node's data is otherwise intact, so the pair must not
// lose both members to that. Hence the standby waits until it has another role.
std::exception_ptr DataSupervisor::check_slot_log() const {
  const LocalData& data = *resources_.get_data();
  const WriteAheadLog::Damage* damage = find_slot_damage(data);
  if (damage == nullptr) return nullptr;
  data.get_log().withdraw_entry_after(damage->lsn);
  const Configuration& record = register_.get_record();
  const bool is_spare_replaceable = !record.has_member(context_.self.node_name) && record.standby &&
                                    peers_.has_reachable_primary();
  if (record.primary != context_.self && !is_spare_replaceable) return nullptr;
  const auto has_entry = [&](const PeerStatus& peer) {
    return peer.log.condition == DataCondition::kIntact && peer.log.data_id == record.data_id &&
           peer.log.base_lsn <= damage->lsn && damage->lsn < peer.log.end_position.lsn;
  };
  return std::ranges::any_of(peers_.get_live_statuses(), has_entry) ? damage->error : nullptr;
}

std::vector<PeerLogStatus> DataSupervisor::list_peer_logs() const {
  const std::vector<PeerStatus> live_statuses = peers_.get_live_statuses();
  std::vector<PeerLogStatus> statuses;
  for (const Voter& voter : register_.get_record().voters) {
    if (voter.is_arbiter || voter.node_name == context_.self.node_name) continue;
    PeerLogStatus& status = statuses.emplace_back();
    if (const PeerStatus* peer = peers_.find_last_status(voter.node_name)) {
      status = {peer->member, &peer->log,
                std::ranges::count(live_statuses, peer->member, &PeerStatus::member) > 0};
    }
  }
  return statuses;
}

void DataSupervisor::handle_tick() {
  reload_data_if_needed();
  reopen_oversized_data_if_needed();
}

void DataSupervisor::reload_data_if_needed() {
  const LocalData* data = resources_.get_data();
  if (data == nullptr || !(data->needs_reload() || data->is_blocked_by_rollback()) ||
      resources_.describe_log().condition != DataCondition::kIntact) {
    return;
  }
  // The old data makes room for a copy only if two other nodes have its commits.
  if (can_replace_oversized_data() && register_.get_record().standby) {
    const Lsn checkpoint_lsn = resources_.describe_log().checkpoint_lsn;
    const auto has_newer_checkpoint = [&](const PeerStatus& peer) {
      return peer.is_primary && peer.log.checkpoint_lsn > checkpoint_lsn;
    };
    if (data->is_blocked_by_rollback() &&
        std::ranges::any_of(peers_.get_live_statuses(), has_newer_checkpoint)) {
      return replace_oversized_data("the disk has no space for a checkpoint");
    }
    // Under load, each further reload would meet another rollback.
    if (has_reloaded_) return;
  }
  if (!data->needs_reload()) return;
  has_reloaded_ = true;
  context_.logger.warn("replaying the WAL again, because the disk has no space for a rollback");
  role_log_.record_role(Role::kSpare, register_.get_epoch(), "gave up the role to reload its data");
  restart_incarnation_(DataCondition::kClosed);
}

// A spare refuses no writes, so its WAL and changed pages can outgrow a disk that holds the
// primary's checkpoint.
bool DataSupervisor::can_replace_oversized_data() const {
  return resources_.describe_log().condition == DataCondition::kIntact &&
         resources_.get_data()->get_space_level() >= SpaceLevel::kFull &&
         !register_.get_record().has_member(context_.self.node_name) &&
         peers_.has_reachable_primary();
}

void DataSupervisor::replace_oversized_data(const std::string& cause) {
  context_.logger.error("treating the data as corrupt, to replace it with a copy: {}", cause);
  has_oversized_data_ = true;
  restart_incarnation_(DataCondition::kCorrupt);
}

// Without a primary to copy from, a recovery or a promotion may need these intact files.
void DataSupervisor::reopen_oversized_data_if_needed() {
  if (!has_oversized_data_) return;
  if (resources_.describe_log().condition == DataCondition::kIntact) {
    has_oversized_data_ = false;
  } else if (!peers_.has_reachable_primary()) {
    has_oversized_data_ = false;
    context_.logger.info("opening the old data again, because no primary answers");
    restart_incarnation_(DataCondition::kClosed);
  }
}

}  // namespace holdfast
