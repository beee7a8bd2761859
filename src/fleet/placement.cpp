#include "fleet/placement.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <tuple>
#include <utility>

namespace holdfast {
namespace {

void check_name_is_free(const FleetDirectory& directory, const std::string& pair_name) {
  if (directory.pairs.contains(pair_name)) {
    throw std::runtime_error(fmt::format("pair \"{}\" already exists", pair_name));
  }
}

// Taking nodes from the zone with the most left keeps the pool usable for the most pairs.
std::vector<DirectoryNode> rank_candidates(const FleetDirectory& directory,
                                           const std::string& pair_name,
                                           const std::vector<DirectoryNode>& pair_nodes,
                                           bool prefers_spare_host) {
  std::vector<DirectoryNode> candidates;
  std::map<std::string, int> free_counts_by_zone;
  std::map<std::string, int> free_counts_by_machine;
  for (const auto& [name, node] : directory.nodes) {
    const bool is_former_node = node.state == NodeState::kRetired && node.pair_name == pair_name;
    if (node.state != NodeState::kUnassigned && !is_former_node) continue;
    if (std::ranges::count(pair_nodes, name, &DirectoryNode::name) > 0) continue;
    ++free_counts_by_zone[node.zone];
    ++free_counts_by_machine[node.machine];
    if (!find_conflict(node, pair_nodes)) candidates.push_back(node);
  }
  std::ranges::stable_sort(candidates, std::greater(), [&](const DirectoryNode& node) {
    return std::tuple(node.is_spare_host == prefers_spare_host, node.state == NodeState::kRetired,
                      free_counts_by_zone[node.zone], free_counts_by_machine[node.machine]);
  });
  return candidates;
}

void add_pair(FleetDirectory& directory, const std::string& pair_name,
              const std::vector<DirectoryNode>& nodes) {
  directory.pairs[pair_name] = {.spare_count = nodes.size() - kMemberCount};
  for (const DirectoryNode& node : nodes) assign_node(directory, node.name, pair_name);
}

DirectoryPair release_name(FleetDirectory& directory, const std::string& pair_name) {
  DirectoryPair pair = directory.get_pair(pair_name);
  directory.pairs.erase(pair_name);
  ++directory.release_counts[pair_name];
  return pair;
}

}  // namespace

std::optional<std::string> find_conflict(const NodeRegistration& node,
                                         const std::vector<DirectoryNode>& others) {
  for (const DirectoryNode& other : others) {
    if (other.name == node.name) continue;
    const bool shares_machine = other.machine == node.machine;
    if (shares_machine || (!node.zone.empty() && other.zone == node.zone)) {
      return fmt::format(R"(nodes "{}" and "{}" cannot be in one pair, because they share {} "{}")",
                         other.name, node.name, shares_machine ? "machine" : "zone",
                         shares_machine ? node.machine : node.zone);
    }
  }
  return std::nullopt;
}

void check_no_conflict(const NodeRegistration& node, const std::vector<DirectoryNode>& others) {
  if (const auto conflict = find_conflict(node, others)) throw std::runtime_error(*conflict);
}

void register_node(FleetDirectory& directory, const NodeRegistration& registration, bool has_data) {
  const auto entry = directory.nodes.find(registration.name);
  DirectoryNode node{registration};
  if (entry != directory.nodes.end() && entry->second.state == NodeState::kAssigned) {
    node = {registration, NodeState::kAssigned, entry->second.pair_name};
    if (node.machine != entry->second.machine || node.zone != entry->second.zone) {
      check_no_conflict(node, directory.list_pair_nodes(node.pair_name));
    }
  } else if (has_data) {
    node.state = NodeState::kRetired;
    if (entry != directory.nodes.end()) node.pair_name = entry->second.pair_name;
  }
  directory.nodes[registration.name] = std::move(node);
}

// The spares come first, because the few spare hosts limit the choice of zones the most.
void create_pair(FleetDirectory& directory, const std::string& pair_name, std::size_t spare_count,
                 const NodeNames& live_nodes) {
  check_name_is_free(directory, pair_name);
  std::vector<DirectoryNode> nodes;
  while (nodes.size() < kMemberCount + spare_count) {
    const auto candidates =
        rank_candidates(directory, pair_name, nodes, nodes.size() < spare_count);
    const auto candidate = std::ranges::find_if(
        candidates, [&](const DirectoryNode& node) { return live_nodes.contains(node.name); });
    if (candidate == candidates.end()) {
      throw std::runtime_error(fmt::format(
          "pair \"{}\" needs {} running nodes on different machines and in different zones, but "
          "the pool has {}; start more nodes, and see holdfast pool list",
          pair_name, kMemberCount + spare_count, nodes.size()));
    }
    nodes.push_back(*candidate);
  }
  add_pair(directory, pair_name, nodes);
}

void create_pair_from_nodes(FleetDirectory& directory, const std::string& pair_name,
                            const std::vector<std::string>& node_names) {
  check_name_is_free(directory, pair_name);
  const NodeNames distinct_names(node_names.begin(), node_names.end());
  if (distinct_names.size() < kMemberCount) {
    throw std::runtime_error(fmt::format("a pair needs at least {} different nodes, but got {}",
                                         kMemberCount, distinct_names.size()));
  }
  std::vector<DirectoryNode> nodes;
  for (const std::string& name : distinct_names) {
    const DirectoryNode& node = directory.get_node(name);
    if (!node.pair_name.empty()) {
      throw std::runtime_error(
          fmt::format(R"(node "{}" holds the data of pair "{}")", name, node.pair_name));
    }
    check_no_conflict(node, nodes);
    nodes.push_back(node);
  }
  add_pair(directory, pair_name, nodes);
}

void delete_pair(FleetDirectory& directory, const std::string& pair_name) {
  release_name(directory, pair_name);
  for (auto& [name, node] : directory.nodes) {
    if (node.pair_name != pair_name) continue;
    node.state = NodeState::kRetired;
    node.pair_name.clear();
  }
}

void rename_pair(FleetDirectory& directory, const std::string& pair_name,
                 const std::string& new_name) {
  check_name_is_free(directory, new_name);
  directory.pairs[new_name] = release_name(directory, pair_name);
  for (auto& [name, node] : directory.nodes) {
    if (node.pair_name == pair_name) node.pair_name = new_name;
  }
}

std::vector<DirectoryNode> list_candidates(const FleetDirectory& directory,
                                           const std::string& pair_name,
                                           const std::optional<std::string>& lost_node) {
  std::vector<DirectoryNode> nodes = directory.list_pair_nodes(pair_name);
  std::erase_if(nodes, [&](const DirectoryNode& node) { return node.name == lost_node; });
  const auto dedicated_count = std::ranges::count(nodes, false, &DirectoryNode::is_spare_host);
  return rank_candidates(directory, pair_name, nodes,
                         std::cmp_greater_equal(dedicated_count, kMemberCount));
}

void assign_node(FleetDirectory& directory, const std::string& node_name,
                 const std::string& pair_name) {
  DirectoryNode& node = directory.nodes.at(node_name);
  node.state = NodeState::kAssigned;
  node.pair_name = pair_name;
}

void retire_node(FleetDirectory& directory, const std::string& node_name) {
  directory.nodes.at(node_name).state = NodeState::kRetired;
}

void reinstate_node(FleetDirectory& directory, const NodeRegistration& registration,
                    const std::string& pair_name) {
  directory.nodes[registration.name] = {registration, NodeState::kAssigned, pair_name};
}

void retire_conflicting_nodes(FleetDirectory& directory, const std::string& node_name) {
  const DirectoryNode node = directory.get_node(node_name);
  for (const DirectoryNode& other : directory.list_pair_nodes(node.pair_name)) {
    if (find_conflict(node, {other})) retire_node(directory, other.name);
  }
}

}  // namespace holdfast
