#include "simulation/invariant_monitor.h"

#include <fmt/core.h>

#include "replication/epoch_history.h"

namespace holdfast::testing {

void InvariantMonitor::check_invariants() {
  const Configuration& configuration = world_.records.get_latest();
  check_published_commits(configuration);
  for (const auto& node : pair_.nodes) {
    const std::optional<ReplicaStatus> status = node->get_status();
    if (!status || status->role != Role::kPrimary) continue;
    check_durability(*status);
    if (!configuration.standby && status->epoch == configuration.epoch) {
      check_single_member_primary(*status, configuration);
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
void InvariantMonitor::check_single_member_primary(const ReplicaStatus& primary,
                                                   const Configuration& configuration) {
  if (std::min(primary.published_lsn, configuration.start_position.lsn) >
      configuration.published_lsn) {
    world_.report_violation(fmt::format("LSN {} is published, but the record settles commits at {}",
                                        to_integer(primary.published_lsn),
                                        to_integer(configuration.published_lsn)));
  }
}

}  // namespace holdfast::testing
