#pragma once

// How a pair keeps its nodes complete, without I/O. The primary decides, because it exchanges
// statuses with every other node anyway. A pair without a primary changes nothing: a node that is
// away may then hold the only copy of the data.

#include <map>
#include <optional>
#include <string>

#include "common/event_loop.h"
#include "fleet/placement.h"

namespace holdfast {

// A pair without a standby refuses commits, so it waits at most this long for a node to return.
inline constexpr Duration kMaxDelayWithoutStandby = std::chrono::seconds(5);

// What one node knows of its pair.
struct PairView {
  // A voter that the view does not have yet has just joined.
  [[nodiscard]] Duration get_silence(const std::string& node_name) const;

  PairId pair_id{};
  std::optional<std::string> primary_name;
  std::optional<std::string> standby_name;
  std::map<std::string, Duration> silences_by_peer;
  // Where this node reaches each voter, itself included.
  std::map<std::string, std::string> addresses_by_voter;
};

// With both fields set, the node is retired only if another can take its place.
struct Repair {
  std::optional<std::string> node_to_retire;
  bool needs_node = false;

  friend bool operator==(const Repair&, const Repair&) = default;
};

// Returns the next repair that the primary with `view` should make. It never retires a member.
std::optional<Repair> select_repair(const FleetDirectory& directory, const PairView& view,
                                    Duration replacement_delay);

// Returns the best candidate for `repair` in `live_nodes`, if there is one.
std::optional<DirectoryNode> choose_replacement(const FleetDirectory& directory, PairId pair_id,
                                                const Repair& repair, const NodeNames& live_nodes);

// Returns those of `nodes` that have been replaced least often, not counting the first time. A
// pair prefers its former nodes, so two that answer but cannot work would otherwise take turns.
NodeNames select_least_failed_nodes(const NodeNames& nodes,
                                    const std::map<std::string, int>& retirement_counts);

// A spare on a spare host becomes a member at once when one fails, but should not stay one. Returns
// the nodes to which the member `node_name` should give its place when they have caught up. Of two
// such members, only the standby gets any. So does a standby that shares a machine or a zone with
// another node of its pair.
std::vector<DirectoryNode> list_preferred_members(const FleetDirectory& directory,
                                                  const PairView& view,
                                                  const std::string& node_name);

}  // namespace holdfast
