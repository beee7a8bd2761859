#include "fleet/replacement.h"

#include <algorithm>

namespace holdfast {
namespace {

std::vector<DirectoryNode> list_spares(const FleetDirectory& directory, const PairView& view) {
  std::vector<DirectoryNode> nodes = directory.list_data_nodes(view.pair_id);
  std::erase_if(nodes, [&](const DirectoryNode& node) {
    return node.name == view.primary_name || node.name == view.standby_name;
  });
  return nodes;
}

bool is_on_spare_host(const FleetDirectory& directory, const std::string& node_name) {
  const auto entry = directory.nodes.find(node_name);
  return entry != directory.nodes.end() && entry->second.is_spare_host;
}

}  // namespace

Duration PairView::get_silence(const std::string& node_name) const {
  const auto entry = silences_by_peer.find(node_name);
  return entry == silences_by_peer.end() ? Duration::zero() : entry->second;
}

std::optional<Repair> select_repair(const FleetDirectory& directory, const PairView& view,
                                    Duration replacement_delay) {
  const DirectoryPair* pair = directory.find_pair(view.pair_id);
  if (pair == nullptr) return std::nullopt;
  const std::size_t node_count = directory.list_data_nodes(view.pair_id).size();
  const std::size_t expected_count = kMemberCount + pair->spare_count;
  const std::vector<DirectoryNode> spares = list_spares(directory, view);
  for (const DirectoryNode& spare : spares) {
    if (find_conflict(spare, directory.list_data_nodes(view.pair_id))) {
      return Repair{.node_to_retire = spare.name};
    }
  }
  if (node_count < expected_count) return Repair{.needs_node = true};

  if (spares.empty()) return std::nullopt;
  const auto [most_recent, most_silent] = std::ranges::minmax(
      spares, {}, [&](const DirectoryNode& node) { return view.get_silence(node.name); });
  if (node_count > expected_count) {
    // Without a standby, any of the spares may be about to become one.
    if (!view.standby_name) return std::nullopt;
    // A node that has just joined may be stopped, which shows only once it has been silent.
    const auto is_in_view = [&](const DirectoryNode& node) {
      return view.silences_by_peer.contains(node.name);
    };
    if (view.get_silence(most_silent.name) < std::chrono::seconds(1) &&
        !std::ranges::all_of(spares, is_in_view)) {
      return std::nullopt;
    }
    return Repair{.node_to_retire = most_silent.name};
  }
  const bool is_urgent =
      !view.standby_name && view.get_silence(most_recent.name) >= kMaxDelayWithoutStandby;
  if (!is_urgent && view.get_silence(most_silent.name) < replacement_delay) return std::nullopt;
  return Repair{.node_to_retire = most_silent.name, .needs_node = true};
}

std::optional<DirectoryNode> choose_replacement(const FleetDirectory& directory, PairId pair_id,
                                                const Repair& repair, const NodeNames& live_nodes) {
  for (const DirectoryNode& node : list_candidates(directory, pair_id, repair.node_to_retire)) {
    if (live_nodes.contains(node.name)) return node;
  }
  return std::nullopt;
}

NodeNames select_least_failed_nodes(const NodeNames& nodes,
                                    const std::map<std::string, int>& retirement_counts) {
  std::map<int, NodeNames> nodes_by_count;
  for (const std::string& name : nodes) {
    const auto entry = retirement_counts.find(name);
    nodes_by_count[entry == retirement_counts.end() ? 1 : entry->second].insert(name);
  }
  return nodes.empty() ? nodes : nodes_by_count.begin()->second;
}

std::vector<DirectoryNode> list_preferred_members(const FleetDirectory& directory,
                                                  const PairView& view,
                                                  const std::string& node_name) {
  const auto self = directory.nodes.find(node_name);
  if (node_name == view.standby_name && self != directory.nodes.end() &&
      find_conflict(self->second, directory.list_data_nodes(view.pair_id))) {
    std::vector<DirectoryNode> nodes = list_spares(directory, view);
    std::erase_if(nodes, [&](const DirectoryNode& node) {
      return find_conflict(node, directory.list_data_nodes(view.pair_id)).has_value();
    });
    return nodes;
  }
  if (!view.standby_name || !is_on_spare_host(directory, node_name)) return {};
  const bool is_next_to_leave =
      node_name == view.standby_name ||
      (node_name == view.primary_name && !is_on_spare_host(directory, *view.standby_name));
  if (!is_next_to_leave) return {};
  std::vector<DirectoryNode> nodes = list_spares(directory, view);
  std::erase_if(nodes, [](const DirectoryNode& node) { return node.is_spare_host; });
  return nodes;
}

}  // namespace holdfast
