#pragma once

#include "failover/configuration_tracker.h"
#include "failover/replica_resources.h"
#include "failover/switchover_policy.h"

namespace holdfast {

// On a primary with a standby, advances the record's start position to the last published commit
// every progress_interval. If both members later restart from older disks, they then refuse to
// recover instead of serving old data. Nothing waits for the write, and an idle pair makes none.
class ProgressRecorder {
 public:
  ProgressRecorder(NodeContext& context, const ReplicaResources& resources,
                   ConfigurationTracker& tracker, const SwitchoverPolicy& switchover);

  // Records the last commit, and that this incarnation has ended, unless the store does not answer.
  // Suspends. Precondition: the node will never serve again.
  void record_exit(TimePoint deadline);

 private:
  void record_periodically();
  Member* find_ended_member(Configuration& record) const;
  [[nodiscard]] std::optional<Configuration> make_current_record() const;

  NodeContext& context_;
  const ReplicaResources& resources_;
  ConfigurationTracker& tracker_;
  const SwitchoverPolicy& switchover_;
  Task task_;
};

}  // namespace holdfast
