#include "fleet/registration.h"

#include "fleet/placement.h"

namespace holdfast {
namespace {

bool supersedes_entry(DirectoryPair pair, const DirectoryPair& entry) {
  if (entry.is_deleted) return false;
  if (pair.is_deleted) return true;
  return std::exchange(pair.record_id, entry.record_id) > entry.record_id && pair != entry;
}

bool is_listed(const FleetDirectory& directory, PairId pair_id, const std::string& node_name) {
  const DirectoryPair* pair = directory.find_pair(pair_id);
  return pair != nullptr && pair->has_data_node(node_name);
}

// Returns 0 if no pair lists the node.
PairId find_listing_pair(const FleetDirectory& directory, const std::string& node_name,
                         PairId preferred_id) {
  if (is_listed(directory, preferred_id, node_name)) return preferred_id;
  for (const auto& [pair_id, pair] : directory.pairs) {
    if (pair.has_data_node(node_name)) return pair_id;
  }
  return {};
}

}  // namespace

void publish_pair(FleetDirectory& directory, PairId pair_id, DirectoryPair pair) {
  const auto entry = directory.pairs.find(pair_id);
  if (entry != directory.pairs.end() && !supersedes_entry(pair, entry->second)) return;
  if (pair.is_deleted) pair.voters.clear();
  for (auto& [name, node] : directory.nodes) {
    if (pair.has_data_node(name)) {
      if (node.state != NodeState::kAssigned) assign_node(directory, name, pair_id);
    } else if (node.pair_id == pair_id) {
      node.state = NodeState::kRetired;
      if (pair.is_deleted) node.pair_id = {};
    }
  }
  directory.pairs[pair_id] = std::move(pair);
}

void publish_database(FleetDirectory& directory, const std::string& name,
                      const DirectoryDatabase& database) {
  DirectoryDatabase& entry = directory.databases.try_emplace(name, database).first->second;
  const auto has_all_pairs = [&](const DirectoryDatabase& candidate) {
    return std::ranges::all_of(candidate.list_active_pairs(), [&](PairId id) {
      return directory.pairs.contains(id) && !directory.pairs.at(id).is_deleted;
    });
  };
  if (entry.pair_ids.front() != database.pair_ids.front()) {
    // A restored or emptied etcd may have the database that this one has replaced.
    if (!has_all_pairs(entry) && has_all_pairs(database)) entry = database;
  } else if (entry.map_version < database.map_version &&
             (entry.pair_ids != database.pair_ids ||
              entry.is_last_pair_joining != database.is_last_pair_joining)) {
    entry = database;
  }
}

void register_node(FleetDirectory& directory, const NodeRegistration& registration,
                   const NodeHoldings& holdings) {
  DirectoryNode node{registration};
  const PairId pair_id = find_listing_pair(directory, node.name, holdings.pair_id);
  if (node.is_dedicated_arbiter) {
    node.state = NodeState::kArbiter;
  } else if (pair_id != PairId{}) {
    node = {registration, NodeState::kAssigned, pair_id};
    const auto entry = directory.nodes.find(node.name);
    if (entry != directory.nodes.end() &&
        (node.machine != entry->second.machine || node.zone != entry->second.zone)) {
      check_no_conflict(node, directory.list_data_nodes(pair_id));
    }
  } else if (holdings.has_data) {
    node.state = NodeState::kRetired;
    if (directory.find_pair(holdings.pair_id) != nullptr) node.pair_id = holdings.pair_id;
  }
  directory.nodes[registration.name] = std::move(node);
}

bool is_reserved(const FleetDirectory& directory, const DirectoryNode& node) {
  return node.state == NodeState::kAssigned && !is_listed(directory, node.pair_id, node.name);
}

FleetDirectory merge_directories(const FleetDirectory& known, FleetDirectory fetched) {
  for (const auto& [pair_id, pair] : known.pairs) {
    if (fetched.pairs.contains(pair_id) || pair.is_deleted) publish_pair(fetched, pair_id, pair);
  }
  FleetDirectory merged = fetched;
  for (const PairId pair_id : known.list_pairs()) {
    const DirectoryPair& pair = known.pairs.at(pair_id);
    if (fetched.list_pairs_named(pair.name).empty()) merged.pairs.emplace(pair_id, pair);
  }
  for (const auto& [name, node] : known.nodes) {
    if (is_listed(merged, node.pair_id, name)) merged.nodes.emplace(name, node);
  }
  for (const auto& [name, pair_ids] : known.list_databases())
    publish_database(merged, name, known.databases.at(name));
  return merged;
}

}  // namespace holdfast
