#pragma once

// The fleet directory: which pairs exist, and where their nodes are. Every change is one
// compare-and-swap in etcd. Each entry copies what a node or a pair's record holds, so
// the nodes can rebuild it, and a stale directory can delay a process but never mislead it.

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "common/pair_id.h"
#include "distributed/directory_database.h"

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
  bool is_dedicated_arbiter = false;                                       // It never holds data.
  std::size_t machine_capacity = std::numeric_limits<std::size_t>::max();  // See fleet/capacity.h.

  friend bool operator==(const NodeRegistration&, const NodeRegistration&) = default;
};

// Describes only the node's data. In each state, it may also be an arbiter of other pairs.
enum class NodeState : std::uint8_t {
  kUnassigned,  // In the pool, without data.
  kAssigned,    // A data node of a pair, or reserved by the pair's primary.
  kRetired,     // In no pair, but may hold data. Only its former pair may claim it.
  kArbiter,     // A dedicated arbiter.
};

struct DirectoryNode : NodeRegistration {
  NodeState state = NodeState::kUnassigned;
  // The node's pair or, if it is retired, its former pair. 0 if there is none or it is unknown.
  PairId pair_id{};

  friend bool operator==(const DirectoryNode&, const DirectoryNode&) = default;
};

struct DirectoryVoter {
  std::string node_name;
  std::string peer_address;
  bool is_arbiter = false;

  friend bool operator==(const DirectoryVoter&, const DirectoryVoter&) = default;
};

// The fields of a pair's record (coordination/configuration.h) that no role change affects.
struct DirectoryPair {
  [[nodiscard]] bool has_data_node(std::string_view node_name) const;
  // Returns whether this is the first record of a new pair.
  [[nodiscard]] bool is_new() const { return data_id == 0 && record_id.second == 0 && !is_deleted; }

  std::string name;  // Also the database name.
  NameVersion name_version{};
  std::uint32_t spare_count = 1;  // The pair should have two members and this many spares.
  std::vector<DirectoryVoter> voters;
  std::uint64_t data_id = 0;
  bool is_deleted = false;  // Final. Such an entry has no voters, and claims no name.
  // Of a record with the fields above; it orders the entries of one pair.
  std::pair<Epoch, std::uint64_t> record_id;
  bool is_replica = false;  // It follows a pair of another fleet, and does not serve.

  friend bool operator==(const DirectoryPair&, const DirectoryPair&) = default;
};

using DirectoryDatabases = std::map<std::string, DirectoryDatabase>;  // By name.

struct FleetDirectory {
  // Returns the pair ids of each database, unless one of its active pairs is deleted.
  [[nodiscard]] std::map<std::string, std::vector<PairId>> list_databases() const;
  // Returns the pairs that are not deleted, in the order of their names.
  [[nodiscard]] std::vector<PairId> list_pairs() const;
  // Returns those of them that claim `pair_name`. There can be several after etcd has lost data.
  [[nodiscard]] std::vector<PairId> list_pairs_named(std::string_view pair_name) const;
  // Returns null if the pair is unknown or deleted.
  [[nodiscard]] const DirectoryPair* find_pair(PairId pair_id) const;

  // These return nodes in the order of their names. Of a voter that is not registered, they know
  // only the name and the peer address.
  [[nodiscard]] std::vector<DirectoryNode> list_data_nodes(PairId pair_id) const;
  [[nodiscard]] std::vector<DirectoryNode> list_arbiters(PairId pair_id) const;
  [[nodiscard]] std::vector<DirectoryNode> list_nodes() const;
  [[nodiscard]] std::vector<std::string> list_client_addresses(PairId pair_id) const;

  // Both throw std::runtime_error, with a message for the operator, if the name is unknown. The
  // first also accepts a formatted pair id, and refuses a name that several pairs claim.
  [[nodiscard]] PairId resolve_pair_name(const std::string& pair_name) const;
  [[nodiscard]] const DirectoryNode& get_node(const std::string& node_name) const;

  std::map<PairId, DirectoryPair> pairs;
  std::map<std::string, DirectoryNode> nodes;  // By name.
  DirectoryDatabases databases;

  friend bool operator==(const FleetDirectory&, const FleetDirectory&) = default;
};

// Returns 16 hexadecimal digits.
std::string format_pair_id(PairId pair_id);
std::string_view format_node_state(NodeState state);

// Each pair, node and database is an *entry*, with a name such as "nodes/db1". Its value is JSON,
// so that an operator can read it with etcdctl. An absent value stands for a deletion.
using EntryChanges = std::map<std::string, std::optional<std::string>>;

EntryChanges list_entry_changes(const FleetDirectory& before, const FleetDirectory& after);
// Throws std::runtime_error if a name or a value is invalid.
void apply_entry_changes(FleetDirectory& directory, const EntryChanges& changes);

// All entries as one document: a gateway's cache, and what earlier releases stored in etcd.
std::string format_directory(const FleetDirectory& directory);
// Throws std::runtime_error if `text` is not a directory of this format version.
FleetDirectory parse_directory(std::string_view text);

}  // namespace holdfast
