#pragma once

// The fleet directory: which pairs exist, and where their nodes are. It is one value in etcd, so
// every change is one compare-and-swap. It assigns no roles: only a pair's configuration record
// does, so a stale directory can delay a process but never mislead it.

#include <chrono>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace holdfast {

// What a node declares about itself.
struct NodeRegistration {
  std::string name;  // Unique in the fleet.
  std::string client_address;
  std::string peer_address;
  std::string status_address;
  std::string machine;
  std::string zone;            // Empty: none declared.
  bool is_spare_host = false;  // Its machine is meant for spares, and is shared between pairs.

  friend bool operator==(const NodeRegistration&, const NodeRegistration&) = default;
};

enum class NodeState : std::uint8_t {
  kUnassigned,  // In the pool, without data.
  kAssigned,    // A primary, standby or spare.
  kRetired,     // In no pair, but may hold data. Only its former pair may claim it.
};

struct DirectoryNode : NodeRegistration {
  NodeState state = NodeState::kUnassigned;
  // The node's pair or, if it is retired, its former pair. Empty if there is none or it is unknown.
  std::string pair_name;

  friend bool operator==(const DirectoryNode&, const DirectoryNode&) = default;
};

struct DirectoryPair {
  std::size_t spare_count = 1;  // The pair should have two members and this many other nodes.
  // When the pair got its name, since 1970, or 0 if that is unknown. See fleet/name_claim.h.
  std::chrono::microseconds name_time{};

  friend bool operator==(const DirectoryPair&, const DirectoryPair&) = default;
};

struct FleetDirectory {
  // Both return nodes in the order of their names.
  [[nodiscard]] std::vector<DirectoryNode> list_pair_nodes(const std::string& pair_name) const;
  [[nodiscard]] std::vector<DirectoryNode> list_unassigned_nodes() const;

  // Both throw std::runtime_error, with a message for the operator, if the name is unknown.
  [[nodiscard]] const DirectoryPair& get_pair(const std::string& pair_name) const;
  [[nodiscard]] const DirectoryNode& get_node(const std::string& node_name) const;

  std::map<std::string, DirectoryPair> pairs;  // By name, which is also the database name.
  std::map<std::string, DirectoryNode> nodes;  // By name.
  // How often a pair with each name was deleted or renamed, so that a gateway notices its reuse.
  std::map<std::string, std::uint64_t> release_counts;

  friend bool operator==(const FleetDirectory&, const FleetDirectory&) = default;
};

std::string_view format_node_state(NodeState state);

// The stored form is JSON, so that an operator can read it with etcdctl.
std::string format_directory(const FleetDirectory& directory);
// Throws std::runtime_error if `text` is not a directory of this format version.
FleetDirectory parse_directory(std::string_view text);

}  // namespace holdfast
