#include "simulation/invariant_monitor.h"

#include <fmt/core.h>

#include "replication/epoch_history.h"

namespace holdfast::testing {

void InvariantMonitor::check_invariants() {
  const std::optional<Configuration> previous =
      std::exchange(configuration_, world_.etcd.get_configuration());
  if (!configuration_) return;
  if (previous && configuration_->epoch == get_successor(previous->epoch)) {
    check_transition(*previous, *configuration_);
  }
  for (const auto& node : pair_.nodes) {
    const std::optional<ReplicaStatus> status = node->get_status();
    if (!status || status->role != Role::kPrimary) continue;
    check_durability(*status);
    if (!configuration_->standby && status->epoch == configuration_->epoch) {
      check_solo_primary(*status, *configuration_);
    }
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

void InvariantMonitor::check_transition(const Configuration& previous, const Configuration& next) {
  // The only member may recover from a log that lacks only frames after the published LSN.
  const Position min_position =
      previous.standby || next.standby
          ? previous.start_position
          : Position{previous.start_position.epoch, previous.published_lsn};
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
