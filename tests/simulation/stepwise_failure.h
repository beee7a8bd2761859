#pragma once

#include <string>
#include <vector>

#include "simulation/simulated_node.h"

namespace holdfast::testing {

// Fails one machine in several steps: it loses links one by one, in either or both directions, or
// its disk or process stalls, and then it dies.
//
// A role change passes through a record with one member, whose failure ends the sessions. So a step
// waits for a change that is in progress, but only for as long as one between working nodes takes.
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
  void wait_for_role_change();

  SimulatedWorld& world_;
  SimulatedPair& pair_;
  std::vector<std::string> client_hosts_;
  TimePoint change_start_time_;
};

}  // namespace holdfast::testing
