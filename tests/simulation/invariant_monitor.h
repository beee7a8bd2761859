#pragma once

#include <optional>

#include <map>
#include "simulation/simulated_node.h"

namespace holdfast::testing {

// Checks, from the nodes' status and the record, the rules whose violation reaches a client only
// under a rare combination of further faults.
class InvariantMonitor {
 public:
  InvariantMonitor(SimulatedWorld& world, const SimulatedPair& pair) : world_(world), pair_(pair) {}

  void check_invariants();

 private:
  void check_published_commits(const Configuration& configuration);
  void check_durability(const ReplicaStatus& primary);
  void check_single_member_primary(const ReplicaStatus& primary,
                                   const Configuration& configuration);

  SimulatedWorld& world_;
  const SimulatedPair& pair_;
  // With the start count of the process that had the commit.
  std::map<std::string, std::pair<std::uint64_t, WitnessedCommit>> last_commits_by_node_;
};

}  // namespace holdfast::testing
