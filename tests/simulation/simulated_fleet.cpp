#include "simulation/simulated_fleet.h"

#include <algorithm>

#include <ranges>

#include "coordination/directory_records.h"
#include "fleet/registration.h"

namespace holdfast::testing {

SimulatedFleet::SimulatedFleet(SimulatedWorld& world, SimulatedPair& pair)
    : world_(world), pair_(pair) {
  for (const auto& node : pair.nodes) {
    const std::string& name = node->get_name();
    const bool is_spare_host =
        node.get() == pair.find_node(Role::kSpare) || world.random.generate_bool(0.2);
    register_node(directory_,
                  {.name = name,
                   .peer_address = name + ":2",
                   .machine = name,
                   .is_spare_host = is_spare_host},
                  {});
  }
  publish_record(directory_, world.records.get_latest());
  // The agents take turns, so the nodes learn of a change at different times.
  task_ = world.scheduler.start_task([this] {
    for (std::size_t step_count = 0;; ++step_count) {
      world_.scheduler.sleep_for(std::chrono::milliseconds(330));
      run_agent_step(*pair_.nodes[step_count % pair_.nodes.size()]);
      publish_record(directory_, world_.records.get_latest());
      move_nodes();
    }
  });
}

void SimulatedFleet::run_agent_step(SimulatedNode& node) {
  const std::optional<ReplicaStatus> status = node.get_status();
  if (!status) return;
  const PairView view{kPairId, status->primary_name, status->standby_name,
                      node.get_peer_activity().silences_by_peer};
  const std::optional<Repair> repair = select_repair(directory_, view, kReplacementDelay);
  if (repair && status->role == Role::kPrimary) repair_pair(node, *repair);
  std::vector<std::string> successor_names;
  for (const DirectoryNode& preferred : list_preferred_members(directory_, view, node.get_name())) {
    successor_names.push_back(preferred.name);
  }
  // Unlike the agent, this does not ask whether they are ready, since that answer can be stale.
  if (status->is_in_sync && !successor_names.empty()) node.start_resignation(successor_names);
}

void SimulatedFleet::repair_pair(const SimulatedNode& primary, const Repair& repair) {
  VoterChange change;
  if (repair.node_to_retire) change.removed_node_names = {*repair.node_to_retire};
  if (repair.needs_node) {
    const auto names = std::views::keys(pool_nodes_by_name_);
    const auto node = choose_replacement(directory_, kPairId, repair, {names.begin(), names.end()});
    if (!node) return;
    change.added_voters = {{node->name, node->peer_address}};
  }
  operator_.send_request(primary, RecordChangeRequest{change});
}

void SimulatedFleet::move_nodes() {
  for (const auto& [name, entry] : directory_.nodes) {
    const bool is_assigned = entry.state == NodeState::kAssigned;
    if (is_assigned != pool_nodes_by_name_.contains(name)) continue;
    if (is_assigned) {
      world_.write_log("fleet", name + " joins the pair");
      SimulatedNode& node =
          *pair_.nodes.emplace_back(std::move(pool_nodes_by_name_.extract(name).mapped()));
      node.start_process();
    } else {
      world_.write_log("fleet", name + " is retired");
      const auto node = std::ranges::find(pair_.nodes, name, &SimulatedNode::get_name);
      (*node)->kill_process();
      if (world_.random.generate_bool(0.5)) {
        (*node)->disk_content = {};
        register_node(directory_, DirectoryNode(entry), {});
      }
      pool_nodes_by_name_[name] = std::move(*node);
      pair_.nodes.erase(node);
    }
  }
}

}  // namespace holdfast::testing
