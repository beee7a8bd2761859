#include "fleet/directory.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <stdexcept>

namespace holdfast {
namespace {

using Json = nlohmann::json;

constexpr int kDirectoryFormatVersion = 1;
// In the order of NodeState.
constexpr std::array<std::string_view, 3> kStateNames = {"unassigned", "assigned", "retired"};

NodeState parse_node_state(const std::string& text) {
  const auto* name = std::ranges::find(kStateNames, text);
  if (name == kStateNames.end()) {
    throw std::runtime_error(
        fmt::format("the fleet directory is invalid: unknown node state \"{}\"", text));
  }
  return static_cast<NodeState>(name - kStateNames.begin());
}

Json format_node(const DirectoryNode& node) {
  return {{"client_address", node.client_address},
          {"peer_address", node.peer_address},
          {"status_address", node.status_address},
          {"machine", node.machine},
          {"zone", node.zone},
          {"spare_host", node.is_spare_host},
          {"state", format_node_state(node.state)},
          {"pair", node.pair_name}};
}

DirectoryNode parse_node(const std::string& name, const Json& json) {
  return {{.name = name,
           .client_address = json.at("client_address"),
           .peer_address = json.at("peer_address"),
           .status_address = json.at("status_address"),
           .machine = json.at("machine"),
           .zone = json.at("zone"),
           .is_spare_host = json.at("spare_host")},
          parse_node_state(json.at("state")),
          json.at("pair")};
}

std::vector<DirectoryNode> list_nodes(const FleetDirectory& directory, NodeState state,
                                      const std::string& pair_name) {
  std::vector<DirectoryNode> matching_nodes;
  for (const auto& [name, node] : directory.nodes) {
    if (node.state == state && node.pair_name == pair_name) matching_nodes.push_back(node);
  }
  return matching_nodes;
}

}  // namespace

std::vector<DirectoryNode> FleetDirectory::list_pair_nodes(const std::string& pair_name) const {
  return list_nodes(*this, NodeState::kAssigned, pair_name);
}

std::vector<DirectoryNode> FleetDirectory::list_unassigned_nodes() const {
  return list_nodes(*this, NodeState::kUnassigned, "");
}

const DirectoryPair& FleetDirectory::get_pair(const std::string& pair_name) const {
  const auto entry = pairs.find(pair_name);
  if (entry == pairs.end()) {
    throw std::runtime_error(
        fmt::format("pair \"{}\" does not exist; see holdfast pair list", pair_name));
  }
  return entry->second;
}

const DirectoryNode& FleetDirectory::get_node(const std::string& node_name) const {
  const auto entry = nodes.find(node_name);
  if (entry == nodes.end()) {
    throw std::runtime_error(
        fmt::format("node \"{}\" is not registered; see holdfast pool list", node_name));
  }
  return entry->second;
}

std::string_view format_node_state(NodeState state) {
  return kStateNames.at(static_cast<std::size_t>(state));
}

std::string format_directory(const FleetDirectory& directory) {
  Json json{{"format_version", kDirectoryFormatVersion},
            {"pairs", Json::object()},
            {"nodes", Json::object()}};
  for (const auto& [name, pair] : directory.pairs) {
    json["pairs"][name] = {{"spare_count", pair.spare_count},
                           {"name_time", pair.name_time.count()}};
  }
  for (const auto& [name, node] : directory.nodes) json["nodes"][name] = format_node(node);
  if (!directory.release_counts.empty()) json["release_counts"] = directory.release_counts;
  return json.dump();
}

FleetDirectory parse_directory(std::string_view text) {
  try {
    const Json json = Json::parse(text);
    if (const int version = json.at("format_version"); version != kDirectoryFormatVersion) {
      throw std::runtime_error(fmt::format("the fleet directory has format version {}, expected {}",
                                           version, kDirectoryFormatVersion));
    }
    FleetDirectory directory;
    for (const auto& [name, pair] : json.at("pairs").items()) {
      directory.pairs[name] = {
          .spare_count = pair.at("spare_count"),
          .name_time = std::chrono::microseconds(pair.value("name_time", std::int64_t{}))};
    }
    for (const auto& [name, node] : json.at("nodes").items()) {
      directory.nodes[name] = parse_node(name, node);
    }
    directory.release_counts = json.value("release_counts", directory.release_counts);
    return directory;
  } catch (const Json::exception& error) {
    throw std::runtime_error(fmt::format("the fleet directory is invalid: {}", error.what()));
  }
}

}  // namespace holdfast
