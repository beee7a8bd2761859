#pragma once

#include <gmock/gmock.h>

#include <functional>

#include "fleet/placement.h"
#include "fleet/registration.h"

namespace holdfast {

class FleetTest : public ::testing::Test {
 protected:
  // The machine is the node's own unless `node` names one.
  void add_node(NodeRegistration node) {
    if (node.machine.empty()) node.machine = node.name;
    register_node(directory, node, {});
    live_nodes.insert(node.name);
  }

  void add_nodes(std::initializer_list<std::string> names) {
    for (const std::string& name : names) add_node({.name = name});
  }

  PairId add_pair(const std::string& name, std::size_t spare_count) {
    const PairId pair_id{directory.pairs.size() + 1};
    create_pair(directory, pair_id, name,
                choose_data_nodes(directory, name, spare_count, live_nodes), live_nodes);
    return pair_id;
  }

  // Publishes the next record of the pair.
  void change_pair(PairId pair_id, const std::function<void(DirectoryPair&)>& change) {
    DirectoryPair pair = directory.pairs.at(pair_id);
    change(pair);
    ++pair.record_id.second;
    publish_pair(directory, pair_id, pair);
  }

  void retire_node(PairId pair_id, const std::string& name) {
    change_pair(pair_id, [&](DirectoryPair& pair) {
      std::erase_if(pair.voters, [&](const auto& voter) { return voter.node_name == name; });
    });
  }

  static std::vector<std::string> list_names(const std::vector<DirectoryNode>& nodes) {
    std::vector<std::string> names;
    names.reserve(nodes.size());
    for (const DirectoryNode& node : nodes) names.push_back(node.name);
    return names;
  }

  [[nodiscard]] std::vector<std::string> list_pair(const std::string& pair_name) const {
    return list_names(directory.list_data_nodes(directory.resolve_pair_name(pair_name)));
  }

  FleetDirectory directory;
  NodeNames live_nodes;
};

}  // namespace holdfast
