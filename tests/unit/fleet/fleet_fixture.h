#pragma once

#include <gmock/gmock.h>

#include "fleet/placement.h"

namespace holdfast {

class FleetTest : public ::testing::Test {
 protected:
  // The machine is the node's own unless `node` names one.
  void add_node(NodeRegistration node) {
    if (node.machine.empty()) node.machine = node.name;
    register_node(directory, node, /*has_data=*/false);
    live_nodes.insert(node.name);
  }

  void add_nodes(std::initializer_list<std::string> names) {
    for (const std::string& name : names) add_node({.name = name});
  }

  static std::vector<std::string> list_names(const std::vector<DirectoryNode>& nodes) {
    std::vector<std::string> names;
    names.reserve(nodes.size());
    for (const DirectoryNode& node : nodes) names.push_back(node.name);
    return names;
  }

  [[nodiscard]] std::vector<std::string> list_pair(const std::string& pair_name) const {
    return list_names(directory.list_pair_nodes(pair_name));
  }

  FleetDirectory directory;
  NodeNames live_nodes;
};

}  // namespace holdfast
