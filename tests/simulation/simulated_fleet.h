#pragma once

#include <map>
#include <memory>
#include <string>

#include "fleet/replacement.h"
#include "simulation/simulated_operator.h"

namespace holdfast::testing {

// Stands in for the nodes' fleet agents, and applies the decisions of fleet/replacement.h to a pair
// that should have one spare. A node outside the pair runs no replica, so it leaves
// SimulatedPair::nodes. The operator empties some retired nodes, which return to the pool.
class SimulatedFleet {
 public:
  static constexpr Duration kReplacementDelay = std::chrono::seconds(4);

  // Precondition: the pair is healthy. Its first spare is on a spare host, and others may be.
  SimulatedFleet(SimulatedWorld& world, SimulatedPair& pair);

  void stop_agents() { task_ = {}; }

 private:
  void run_agent_step(SimulatedNode& node);
  void repair_pair(const SimulatedNode& primary, const Repair& repair);
  void move_nodes();

  SimulatedWorld& world_;
  SimulatedPair& pair_;
  SimulatedOperator operator_{world_, pair_};
  FleetDirectory directory_;
  std::map<std::string, std::unique_ptr<SimulatedNode>> pool_nodes_by_name_;
  Task task_;
};

}  // namespace holdfast::testing
