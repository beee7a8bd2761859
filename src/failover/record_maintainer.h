#pragma once

#include <optional>

#include "failover/pair_register.h"
#include "failover/peer_monitor.h"
#include "failover/replica_resources.h"

namespace holdfast {

// Proposes the records that change no role. Nothing waits for them but a node's readiness and exit.
//
// - The primary names the new continuity id of a voter that has rebooted or was added. Until then,
//   that voter could block a takeover.
// - A node decides a proposal that names it as a member, if no member runs. It may have been
//   admitted without hearing of it.
// - A node records the orderly exit of its previous incarnation, if that reached no quorum.
class RecordMaintainer {
 public:
  RecordMaintainer(NodeContext& context, const ReplicaResources& resources,
                   PairRegister& pair_register, const PeerMonitor& peers);

  // Records the last commit, and that this incarnation has ended, in the voter's file and, if a
  // quorum answers, in the record. Suspends. Precondition: the node will never serve again.
  void record_exit(TimePoint deadline);

 private:
  void maintain_record();
  [[nodiscard]] bool has_running_member() const;
  // Returns whether `member` has exited on this disk, and still has its resources.
  [[nodiscard]] bool has_unrecorded_exit(const std::optional<Member>& member) const;
  [[nodiscard]] std::optional<Configuration> make_exit_record(Configuration record) const;
  [[nodiscard]] std::optional<Configuration> make_late_exit_record(
      const Configuration& record) const;

  NodeContext& context_;
  const ReplicaResources& resources_;
  PairRegister& register_;
  const PeerMonitor& peers_;
  Task task_;
};

}  // namespace holdfast
