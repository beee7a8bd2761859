#include "fleet/capacity.h"

#include <algorithm>

namespace holdfast {

std::map<std::string, MachineLoad> measure_machine_loads(const FleetDirectory& directory) {
  std::map<std::string, MachineLoad> loads;
  for (const auto& [name, node] : directory.nodes) {
    if (node.is_dedicated_arbiter) continue;
    MachineLoad& load = loads.try_emplace(node.machine, 0, node.machine_capacity).first->second;
    load.capacity = std::min(load.capacity, node.machine_capacity);
    if (node.state == NodeState::kAssigned) ++load.node_count;
  }
  return loads;
}

std::vector<std::string> list_critical_zones(const FleetDirectory& directory, PairId pair_id) {
  const std::vector<DirectoryVoter>& voters = directory.pairs.at(pair_id).voters;
  std::map<std::string, std::size_t> counts_by_zone;
  for (const DirectoryVoter& voter : voters) {
    const auto entry = directory.nodes.find(voter.node_name);
    if (entry != directory.nodes.end()) ++counts_by_zone[entry->second.zone];
  }
  std::vector<std::string> zones;
  for (const auto& [zone, count] : counts_by_zone) {
    if (!zone.empty() && 2 * count >= voters.size()) zones.push_back(zone);
  }
  return zones;
}

}  // namespace holdfast
