#include "fleet/placement.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <tuple>
#include <utility>

#include "fleet/capacity.h"

namespace holdfast {
namespace {

constexpr std::size_t kPreferredVoterCount = 5;
constexpr std::size_t kMinVoterCount = 3;
constexpr std::ptrdiff_t kMaxVotersPerZone = 2;

// Taking nodes from the zone with the most left keeps the pool usable for the most pairs.
std::vector<DirectoryNode> rank_candidates(const FleetDirectory& directory, PairId pair_id,
                                           const std::vector<DirectoryNode>& pair_nodes,
                                           bool prefers_spare_host) {
  std::vector<DirectoryNode> candidates;
  std::map<std::string, int> free_counts_by_zone;
  std::map<std::string, int> free_counts_by_machine;
  for (const auto& [name, node] : directory.nodes) {
    const bool is_former_node = pair_id != PairId{} && node.pair_id == pair_id &&
                                !directory.pairs.at(pair_id).has_data_node(name);
    if (node.state != NodeState::kUnassigned && !is_former_node) continue;
    if (std::ranges::count(pair_nodes, name, &DirectoryNode::name) > 0) continue;
    ++free_counts_by_zone[node.zone];
    ++free_counts_by_machine[node.machine];
    if (!find_conflict(node, pair_nodes)) candidates.push_back(node);
  }
  const std::map<std::string, MachineLoad> loads = measure_machine_loads(directory);
  std::ranges::stable_sort(candidates, std::greater(), [&](const DirectoryNode& node) {
    const MachineLoad& load = loads.at(node.machine);
    return std::tuple(load.node_count < load.capacity, node.is_spare_host == prefers_spare_host,
                      node.state == NodeState::kRetired, free_counts_by_zone[node.zone],
                      free_counts_by_machine[node.machine]);
  });
  return candidates;
}

std::ptrdiff_t count_zone_voters(const std::vector<DirectoryNode>& voters,
                                 const std::string& zone) {
  return zone.empty() ? 0 : std::ranges::count(voters, zone, &DirectoryNode::zone);
}

std::optional<DirectoryNode> choose_arbiter(const FleetDirectory& directory, PairId pair_id,
                                            const std::vector<DirectoryNode>& voters,
                                            const NodeNames& live_nodes,
                                            const NodeNames& avoided_nodes) {
  const std::vector<DirectoryNode> present_arbiters = directory.list_arbiters(pair_id);
  std::vector<DirectoryNode> candidates = directory.list_nodes();
  // They may not have registered again yet.
  candidates.insert(candidates.end(), present_arbiters.begin(), present_arbiters.end());
  std::erase_if(candidates, [&](const DirectoryNode& node) {
    const auto is_same_machine = [&](const DirectoryNode& voter) {
      return voter.name == node.name || (!node.machine.empty() && voter.machine == node.machine);
    };
    return !live_nodes.contains(node.name) || std::ranges::any_of(voters, is_same_machine) ||
           count_zone_voters(voters, node.zone) >= kMaxVotersPerZone;
  });
  if (candidates.empty()) return std::nullopt;

  std::map<std::string, int> pair_counts_by_node;
  for (const auto& [other_id, pair] : directory.pairs) {
    for (const DirectoryVoter& voter : pair.voters) ++pair_counts_by_node[voter.node_name];
  }
  // Data nodes of two other pairs may both be primaries. With this pair's own, the loss of all
  // primaries would then take a majority of the voters.
  const auto is_of_other_pair = [&](const DirectoryNode& node) {
    return node.state == NodeState::kAssigned && node.pair_id != pair_id;
  };
  const auto adds_second_pair = [&](const DirectoryNode& node) {
    return is_of_other_pair(node) && std::ranges::any_of(voters, [&](const DirectoryNode& voter) {
             return is_of_other_pair(voter) && voter.pair_id != node.pair_id;
           });
  };
  // Starting with the pair that has the most present arbiters reproduces the previous choice.
  const auto count_arbiters_of_same_pair = [&](const DirectoryNode& node) {
    return std::ranges::count_if(present_arbiters, [&](const DirectoryNode& arbiter) {
      return is_of_other_pair(arbiter) && is_of_other_pair(node) && arbiter.pair_id == node.pair_id;
    });
  };
  return std::ranges::min(candidates, {}, [&](const DirectoryNode& node) {
    // A node that declares no zone may be in that of a voter.
    return std::tuple(node.zone.empty() ? 1 : count_zone_voters(voters, node.zone),
                      adds_second_pair(node), avoided_nodes.contains(node.name),
                      std::ranges::count(present_arbiters, node) == 0, !node.is_dedicated_arbiter,
                      count_arbiters_of_same_pair(node) < 2, pair_counts_by_node[node.name]);
  });
}

std::optional<std::vector<DirectoryVoter>> complete_voters(
    const FleetDirectory& directory, PairId pair_id, const std::vector<DirectoryNode>& data_nodes,
    const NodeNames& live_nodes, const NodeNames& avoided_nodes) {
  std::vector<DirectoryNode> nodes = data_nodes;
  while (nodes.size() < kPreferredVoterCount) {
    const std::optional<DirectoryNode> arbiter =
        choose_arbiter(directory, pair_id, nodes, live_nodes, avoided_nodes);
    if (!arbiter) break;
    nodes.push_back(*arbiter);
  }
  if (nodes.size() < kMinVoterCount) return std::nullopt;
  // A fourth voter enlarges the quorum, and tolerates no further failure.
  if (nodes.size() < kPreferredVoterCount)
    nodes.resize(std::max(kMinVoterCount, data_nodes.size()));

  std::vector<DirectoryVoter> voters;
  voters.reserve(nodes.size());
  for (const DirectoryNode& node : nodes) {
    voters.push_back({node.name, node.peer_address, voters.size() >= data_nodes.size()});
  }
  return voters;
}

bool has_majority_without(std::size_t voter_count, std::size_t lost_count) {
  return 2 * lost_count < voter_count;
}

}  // namespace

std::optional<std::string> find_conflict(const NodeRegistration& node,
                                         const std::vector<DirectoryNode>& others) {
  for (const DirectoryNode& other : others) {
    if (other.name == node.name) continue;
    const bool shares_machine = !node.machine.empty() && other.machine == node.machine;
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

void check_name_is_free(const FleetDirectory& directory, const std::string& pair_name) {
  if (directory.list_databases().contains(pair_name)) {
    throw std::runtime_error(fmt::format("database \"{}\" already exists", pair_name));
  }
  if (!directory.list_pairs_named(pair_name).empty()) {
    throw std::runtime_error(fmt::format("pair \"{}\" already exists", pair_name));
  }
}

// The spares come first, because the few spare hosts limit the choice of zones the most.
std::vector<std::string> choose_data_nodes(const FleetDirectory& directory,
                                           const std::string& pair_name, std::size_t spare_count,
                                           const NodeNames& live_nodes) {
  check_name_is_free(directory, pair_name);
  std::vector<DirectoryNode> nodes;
  std::vector<std::string> names;
  while (nodes.size() < kMemberCount + spare_count) {
    const auto candidates = rank_candidates(directory, PairId{}, nodes, nodes.size() < spare_count);
    const auto candidate = std::ranges::find_if(
        candidates, [&](const DirectoryNode& node) { return live_nodes.contains(node.name); });
    if (candidate == candidates.end()) {
      throw std::runtime_error(fmt::format(
          "pair \"{}\" needs {} running nodes on different machines and in different zones, but "
          "the pool has {}; start more nodes, and see holdfast pool list",
          pair_name, kMemberCount + spare_count, nodes.size()));
    }
    nodes.push_back(*candidate);
    names.push_back(candidate->name);
  }
  return names;
}

std::optional<std::vector<DirectoryVoter>> choose_voters(
    const FleetDirectory& directory, PairId pair_id, const std::vector<DirectoryNode>& data_nodes,
    const NodeNames& live_nodes, const NodeNames& primary_names) {
  auto voters = complete_voters(directory, pair_id, data_nodes, live_nodes, {});
  if (!voters || survives_loss_of_primaries(*voters, primary_names)) return voters;
  auto other_voters = complete_voters(directory, pair_id, data_nodes, live_nodes, primary_names);
  const bool is_better = other_voters && other_voters->size() >= voters->size() &&
                         survives_loss_of_primaries(*other_voters, primary_names);
  return is_better ? other_voters : voters;
}

bool survives_loss_of_primaries(const std::vector<DirectoryVoter>& voters,
                                const NodeNames& primary_names) {
  const auto lost_arbiter_count = std::ranges::count_if(voters, [&](const DirectoryVoter& voter) {
    return voter.is_arbiter && primary_names.contains(voter.node_name);
  });
  return has_majority_without(voters.size(), lost_arbiter_count + 1);
}

bool depends_on_roles(const FleetDirectory& directory, PairId pair_id,
                      const std::vector<DirectoryVoter>& voters) {
  std::set<PairId> pair_ids{pair_id};
  for (const DirectoryVoter& voter : voters) {
    const auto node = directory.nodes.find(voter.node_name);
    if (node != directory.nodes.end() && node->second.state == NodeState::kAssigned)
      pair_ids.insert(node->second.pair_id);
  }
  return !has_majority_without(voters.size(), pair_ids.size());
}

void create_pair(FleetDirectory& directory, PairId pair_id, const std::string& pair_name,
                 const std::vector<std::string>& node_names, const NodeNames& live_nodes) {
  check_name_is_free(directory, pair_name);
  const NodeNames distinct_names(node_names.begin(), node_names.end());
  if (distinct_names.size() < kMemberCount || distinct_names.size() > kPreferredVoterCount) {
    throw std::runtime_error(
        fmt::format("a pair needs at least {} different nodes and at most {}, but got {}",
                    kMemberCount, kPreferredVoterCount, distinct_names.size()));
  }
  std::vector<DirectoryNode> nodes;
  for (const std::string& name : distinct_names) {
    const DirectoryNode& node = directory.get_node(name);
    if (node.is_dedicated_arbiter) {
      throw std::runtime_error(fmt::format("node \"{}\" is an arbiter, and holds no data", name));
    }
    if (const DirectoryPair* pair = directory.find_pair(node.pair_id)) {
      throw std::runtime_error(
          fmt::format(R"(node "{}" holds the data of pair "{}")", name, pair->name));
    }
    check_no_conflict(node, nodes);
    nodes.push_back(node);
  }
  const auto voters = choose_voters(directory, pair_id, nodes, live_nodes);
  if (!voters) {
    throw std::runtime_error(
        fmt::format("pair \"{}\" needs a voter on a third machine, because two cannot tell a "
                    "failed link from a "
                    "failed partner; start `holdfast arbiter` or another node there",
                    pair_name));
  }
  directory.pairs[pair_id] = {
      .name = pair_name,
      .spare_count = static_cast<std::uint32_t>(nodes.size() - kMemberCount),
      .voters = *voters};
  for (const std::string& name : distinct_names) assign_node(directory, name, pair_id);
}

std::vector<DirectoryNode> list_candidates(const FleetDirectory& directory, PairId pair_id,
                                           const std::optional<std::string>& lost_node) {
  std::vector<DirectoryNode> nodes = directory.list_data_nodes(pair_id);
  std::erase_if(nodes, [&](const DirectoryNode& node) { return node.name == lost_node; });
  const auto dedicated_count = std::ranges::count(nodes, false, &DirectoryNode::is_spare_host);
  return rank_candidates(directory, pair_id, nodes,
                         std::cmp_greater_equal(dedicated_count, kMemberCount));
}

void assign_node(FleetDirectory& directory, const std::string& node_name, PairId pair_id) {
  DirectoryNode& node = directory.nodes.at(node_name);
  node.state = NodeState::kAssigned;
  node.pair_id = pair_id;
}

}  // namespace holdfast
