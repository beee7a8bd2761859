#include "simulation/invariant_monitor.h"

#include <fmt/core.h>

#include "replication/epoch_history.h"

namespace holdfast::testing {

void InvariantMonitor::check_invariants() {
  const std::optional<Configuration> previous =
      std::exchange(configuration_, world_.etcd.get_configuration());
  if (!configuration_) return;
  check_published_commits(*configuration_);
  if (previous && previous->epoch != configuration_->epoch)
    check_transitions_since(previous->epoch);
  for (const auto& node : pair_.nodes) {
    const std::optional<ReplicaStatus> status = node->get_status();
    if (!status || status->role != Role::kPrimary) continue;
    check_durability(*status);
    if (!configuration_->standby && status->epoch == configuration_->epoch) {
      check_solo_primary(*status, *configuration_);
    }
  }
}

// Compares within one process, because the disk may be replaced between two.
void InvariantMonitor::check_published_commits(const Configuration& configuration) {
  for (const auto& node : pair_.nodes) {
    const std::optional<ReplicaStatus> status = node->get_status();
    if (!status || status->log.condition == DataCondition::kClosed) continue;
    auto& [start_count, commit] = last_commits_by_node_[node->get_name()];
    if (std::exchange(start_count, node->get_start_count()) == node->get_start_count() &&
        status->log.condition == DataCondition::kIntact && is_binding(commit, configuration) &&
        status->log.end_position > commit.position && status->log.lacks_position(commit.position)) {
      world_.report_violation(fmt::format("{} has discarded the published commit at {}",
                                          node->get_name(), format_position(commit.position)));
    }
    commit = get_last_commit(status->log, node->get_name());
  }
}

void InvariantMonitor::check_durability(const ReplicaStatus& primary) {
  for (const auto& node : pair_.nodes) {
    const std::optional<ReplicaStatus> member = node->get_status();
    if (!member || member->role == Role::kSpare || member->epoch != primary.epoch) continue;
    for (const auto& [lsn, state] : {std::pair(primary.published_lsn, "published"),
                                     std::pair(primary.checkpoint_lsn, "checkpointed")}) {
      if (member->durable_lsn >= lsn) continue;
      world_.report_violation(fmt::format("LSN {} is {}, but a member has synced only {}",
                                          to_integer(lsn), state, to_integer(member->durable_lsn)));
    }
  }
}

// A recovery would void whatever is published beyond the record.
void InvariantMonitor::check_solo_primary(const ReplicaStatus& primary,
                                          const Configuration& configuration) {
  if (std::min(primary.published_lsn, configuration.start_position.lsn) >
      configuration.published_lsn) {
    world_.report_violation(fmt::format("LSN {} is published, but etcd settles commits at {}",
                                        to_integer(primary.published_lsn),
                                        to_integer(configuration.published_lsn)));
  }
}

// Several records may follow each other between two checks.
void InvariantMonitor::check_transitions_since(Epoch epoch) {
  const SimulatedEtcd::Snapshot history = world_.etcd.take_snapshot();
  for (std::size_t index = history.size() - 1; index > 0 && history[index - 1].revision != 0;
       --index) {
    const Configuration next = parse_configuration(history[index].value);
    if (next.epoch <= epoch) return;
    const Configuration previous = parse_configuration(history[index - 1].value);
    if (next.epoch != previous.epoch && next.forced_epoch == previous.forced_epoch) {
      check_transition(previous, next);
    }
  }
}

void InvariantMonitor::check_transition(const Configuration& previous, const Configuration& next) {
  // The only member may recover from a log that lacks only frames after the published LSN.
  const Position min_position = previous.standby || next.standby
                                    ? previous.start_position
                                    : previous.get_published_position();
  if (next.start_position < min_position) {
    world_.report_violation(fmt::format(
        "epoch {} starts at {}, but its predecessor requires {}", to_integer(next.epoch),
        format_position(next.start_position), format_position(min_position)));
  }
  if (!previous.standby && next.published_lsn != previous.published_lsn) {
    world_.report_violation(fmt::format("epoch {} publishes commits that epoch {} voided",
                                        to_integer(next.epoch), to_integer(previous.epoch)));
  }
}

}  // namespace holdfast::testing
