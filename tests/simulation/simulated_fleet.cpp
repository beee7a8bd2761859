#include "simulation/simulated_fleet.h"

#include <algorithm>

namespace holdfast::testing {

SimulatedFleet::SimulatedFleet(SimulatedWorld& world, SimulatedPair& pair)
    : world_(world), pair_(pair) {
  std::vector<std::string> names;
  for (const auto& node : pair.nodes) {
    const std::string& name = names.emplace_back(node->get_name());
    const bool is_spare_host =
        node.get() == pair.find_node(Role::kSpare) || world.random.generate_bool(0.2);
    register_node(directory_,
                  {.name = name,
                   .peer_address = name + ":2",
                   .machine = name,
                   .is_spare_host = is_spare_host},
                  false);
  }
  create_pair_from_nodes(directory_, kPairName, names);
  directory_.pairs.at(kPairName).spare_count = 1;
  // The agents take turns, so the nodes learn of a change at different times.
  task_ = world.scheduler.start_task([this] {
    for (std::size_t step_count = 0;; ++step_count) {
      world_.scheduler.sleep_for(std::chrono::milliseconds(330));
      run_agent_step(*pair_.nodes[step_count % pair_.nodes.size()]);
      move_nodes();
    }
  });
}

void SimulatedFleet::run_agent_step(SimulatedNode& node) {
  const std::optional<ReplicaStatus> status = node.get_status();
  if (!status) return;
  const PairView view{kPairName, status->primary_name, status->standby_name,
                      node.get_peer_activity().silences_by_peer};
  const std::optional<Repair> repair = select_repair(directory_, view, kReplacementDelay);
  if (repair && status->role == Role::kPrimary) {
    NodeNames live_nodes;
    for (const auto& [name, pool_node] : pool_nodes_by_name_) {
      live_nodes.insert(name);
    }
    apply_repair(directory_, kPairName, *repair, live_nodes);
  }
  if (status->role == Role::kPrimary) update_voters(node, *status->record);
  std::vector<std::string> successor_names;
  for (const DirectoryNode& preferred : list_preferred_members(directory_, view, node.get_name())) {
    successor_names.push_back(preferred.name);
  }
  // Unlike the agent, this does not ask whether they are ready, since that answer can be stale.
  if (status->is_in_sync && !successor_names.empty()) node.start_resignation(successor_names);
}

void SimulatedFleet::update_voters(const SimulatedNode& primary, const Configuration& record) {
  VoterChange change;
  for (const auto& [name, entry] : directory_.nodes) {
    const bool is_assigned = entry.state == NodeState::kAssigned;
    if (is_assigned && !record.has_data_node(name))
      change.added_voters.push_back({name, entry.peer_address});
    if (!is_assigned && record.has_data_node(name)) change.removed_node_names.push_back(name);
  }
  if (!change.added_voters.empty() || !change.removed_node_names.empty())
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
    } else if (world_.records.get_latest().has_member(name)) {
      reinstate_node(directory_, DirectoryNode(entry), kPairName);
    } else {
      world_.write_log("fleet", name + " is retired");
      const auto node = std::ranges::find(pair_.nodes, name, &SimulatedNode::get_name);
      (*node)->kill_process();
      if (world_.random.generate_bool(0.5)) {
        (*node)->disk_content = {};
        register_node(directory_, DirectoryNode(entry), false);
      }
      pool_nodes_by_name_[name] = std::move(*node);
      pair_.nodes.erase(node);
    }
  }
}

}  // namespace holdfast::testing
