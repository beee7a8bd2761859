#pragma once

// Every change of the fleet directory, without I/O. The functions keep these invariants:
//
// - A node is in at most one pair.
// - The nodes of a pair share no machine and no zone, except for a moment after reinstate_node().
// - A node that may hold data is never in the pool, so no other pair overwrites it.
//
// A refusal is a std::runtime_error with a message for the operator, and changes nothing.

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "fleet/directory.h"

namespace holdfast {

using NodeNames = std::set<std::string>;

inline constexpr std::size_t kMemberCount = 2;

// Returns why `node` cannot be in a pair with `others`, among which it may appear itself.
std::optional<std::string> find_conflict(const NodeRegistration& node,
                                         const std::vector<DirectoryNode>& others);
// Refuses if there is such a reason.
void check_no_conflict(const NodeRegistration& node, const std::vector<DirectoryNode>& others);

// Adds a node or updates its fields. Outside a pair, it is retired if and only if it has data.
void register_node(FleetDirectory& directory, const NodeRegistration& registration, bool has_data);

// Creates a pair from those nodes of the pool that are in `live_nodes`.
void create_pair(FleetDirectory& directory, const std::string& pair_name, std::size_t spare_count,
                 const NodeNames& live_nodes);
// Creates a pair from the named nodes, which may also be retired nodes of an unknown pair.
void create_pair_from_nodes(FleetDirectory& directory, const std::string& pair_name,
                            const std::vector<std::string>& node_names);

// The pair's nodes, former ones too, keep their data and become retired nodes of no pair.
void delete_pair(FleetDirectory& directory, const std::string& pair_name);
void rename_pair(FleetDirectory& directory, const std::string& pair_name,
                 const std::string& new_name);

// Returns the nodes that could join the pair in place of `lost_node`, or in addition to its nodes,
// in order of preference: the kind of machine that the pair lacks, its own former nodes, and then
// the zones and machines with the most capacity left.
std::vector<DirectoryNode> list_candidates(const FleetDirectory& directory,
                                           const std::string& pair_name,
                                           const std::optional<std::string>& lost_node);

// Precondition: list_candidates() has returned the node.
void assign_node(FleetDirectory& directory, const std::string& node_name,
                 const std::string& pair_name);
// Precondition: the node is assigned.
void retire_node(FleetDirectory& directory, const std::string& node_name);
// Returns a node to its pair regardless of machines and zones, because the pair needs its data. The
// primary retires a conflicting or surplus node later.
void reinstate_node(FleetDirectory& directory, const NodeRegistration& registration,
                    const std::string& pair_name);
// Retires the nodes that share a machine or a zone with the assigned node `node_name` in its pair.
void retire_conflicting_nodes(FleetDirectory& directory, const std::string& node_name);

}  // namespace holdfast
