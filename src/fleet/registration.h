#pragma once

// How nodes and gateways bring a directory up to date, without I/O. Every node applies these
// functions periodically, which repairs an empty or restored etcd.

#include "fleet/directory.h"

namespace holdfast {

// Replaces the pair's entry with `pair` if that is later and differs in more than its record id.
// Assigns its data nodes, and retires those that it no longer has.
void publish_pair(FleetDirectory& directory, PairId pair_id, DirectoryPair pair);

// Adds the entry, or replaces an earlier one of the same database that has other pairs.
void publish_database(FleetDirectory& directory, const std::string& name,
                      const DirectoryDatabase& database);

// What a node's data directory holds.
struct NodeHoldings {
  bool has_data = false;
  PairId pair_id{};  // The pair that it runs, or whose data it has. 0 if that is unknown.
};

// Adds a node or updates its entry, which cancels any reservation. Throws std::runtime_error if a
// data node has moved to the machine or zone of another.
void register_node(FleetDirectory& directory, const NodeRegistration& registration,
                   const NodeHoldings& holdings);

// Returns whether a primary has assigned `node`, and the pair's entry does not list it yet.
bool is_reserved(const FleetDirectory& directory, const DirectoryNode& node);

// Returns `fetched` with the pairs and nodes of `known` that etcd has lost. A pair that `fetched`
// lacks is dropped only if another one has its name.
FleetDirectory merge_directories(const FleetDirectory& known, FleetDirectory fetched);

}  // namespace holdfast
