#pragma once

// Chooses the nodes of pairs, without I/O. The functions keep these invariants:
//
// - A node holds the data of at most one pair.
// - The data nodes of a pair share no machine and no zone.
// - The voters of a pair share no machine, and at most two are in one zone.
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

void check_name_is_free(const FleetDirectory& directory, const std::string& pair_name);

// Returns the data nodes for a new pair, from those nodes of the pool that are in `live_nodes`.
std::vector<std::string> choose_data_nodes(const FleetDirectory& directory,
                                           const std::string& pair_name, std::size_t spare_count,
                                           const NodeNames& live_nodes);

// Returns `data_nodes` and the arbiters from `live_nodes` that complete them to five voters, or
// else to three. Returns nothing if there cannot be three. It prefers the zones with the fewest
// voters, the present arbiters of the pair, dedicated ones, and those with the fewest pairs. It
// avoids the nodes of `primary_names` if the loss of all primaries would otherwise leave no quorum.
std::optional<std::vector<DirectoryVoter>> choose_voters(
    const FleetDirectory& directory, PairId pair_id, const std::vector<DirectoryNode>& data_nodes,
    const NodeNames& live_nodes, const NodeNames& primary_names = {});

// Returns whether a majority of `voters` remains without the pair's primary and `primary_names`.
bool survives_loss_of_primaries(const std::vector<DirectoryVoter>& voters,
                                const NodeNames& primary_names);
// Returns whether that depends on the roles in the other pairs of the arbiters.
bool depends_on_roles(const FleetDirectory& directory, PairId pair_id,
                      const std::vector<DirectoryVoter>& voters);

// Adds a pair with the named data nodes, which may also be retired nodes of an unknown pair, and
// with arbiters from `live_nodes`.
void create_pair(FleetDirectory& directory, PairId pair_id, const std::string& pair_name,
                 const std::vector<std::string>& node_names, const NodeNames& live_nodes);

// Returns the nodes that could join the pair in place of `lost_node`, or in addition to its nodes,
// in order of preference: a machine that can sustain another member, the kind of machine that the
// pair lacks, its own former nodes, and then the zones and machines with the most free nodes.
std::vector<DirectoryNode> list_candidates(const FleetDirectory& directory, PairId pair_id,
                                           const std::optional<std::string>& lost_node);

// Takes the node out of the pool. It is only reserved until the pair's entry lists it.
void assign_node(FleetDirectory& directory, const std::string& node_name, PairId pair_id);

}  // namespace holdfast
