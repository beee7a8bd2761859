#pragma once

#include <string>
#include <vector>

#include "simulation/simulated_node.h"

namespace holdfast::testing {

// Fails one machine in several steps: it loses links one by one, in either or both directions, or
// its disk or process stalls, and then it dies. Half of the steps are aimed at role changes.
class StepwiseFailure {
 public:
  StepwiseFailure(SimulatedWorld& world, SimulatedPair& pair, std::vector<std::string> client_hosts)
      : world_(world), pair_(pair), client_hosts_(std::move(client_hosts)) {}

  // Suspends. Expects that the other nodes form a pair, and then repairs and restarts `node`.
  void fail_machine(SimulatedNode& node);
  void handle_mark(CoverageMark mark);

 private:
  void apply_step(SimulatedNode& node);
  void cut_links(const std::string& host, const std::vector<std::string>& other_hosts);
  void wait_for_next_step();

  SimulatedWorld& world_;
  SimulatedPair& pair_;
  std::vector<std::string> client_hosts_;
  std::uint64_t mark_count_ = 0;  // Of those that belong to role changes.
};

}  // namespace holdfast::testing
