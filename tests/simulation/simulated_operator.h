#pragma once

#include <memory>

#include "failover/admin_messages.h"
#include "simulation/simulated_node.h"

namespace holdfast::testing {

// Sends the requests of an operator's commands over the simulated network. Every function suspends.
class SimulatedOperator {
 public:
  static constexpr const char* kHost = "operator";

  SimulatedOperator(SimulatedWorld& world, SimulatedPair& pair)
      : world_(world), pair_(pair), network_(world.network.attach_process(kHost, world.clock)) {}

  AdminReply send_request(const SimulatedNode& node, const AdminRequest& request);

  void confirm_recovery();

  // Inspects the nodes, and adds that and the copy in etcd to `input`. Throws as
  // plan_forced_promotion() does.
  PromotionPlan plan_promotion(PromotionInput input = {}, Epoch fencing_epoch = {});

  // Runs the steps of failover/forced_promotion.h, and names the nodes that are down as fenced.
  // Returns the last plan, and changes nothing if the first is not executable.
  PromotionPlan force_promotion(PromotionInput input = {});

 private:
  SimulatedWorld& world_;
  SimulatedPair& pair_;
  std::unique_ptr<Network> network_;
};

}  // namespace holdfast::testing
