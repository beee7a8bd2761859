#pragma once

// Whether a fleet can survive the loss of a zone, without I/O. That loss makes every spare of the
// affected pairs a member at once, so a machine needs a member's resources for each data node.

#include <cstddef>
#include <map>
#include <string>
#include <vector>

#include "fleet/directory.h"

namespace holdfast {

struct MachineLoad {
  std::size_t node_count = 0;  // Of its nodes, those in pairs.
  std::size_t capacity = 0;    // The lowest machine_capacity that its nodes declare.
};

// By machine. Omits the machines that have only arbiters.
std::map<std::string, MachineLoad> measure_machine_loads(const FleetDirectory& directory);

// Returns the zones without which the pair's voters have no majority.
std::vector<std::string> list_critical_zones(const FleetDirectory& directory, PairId pair_id);

}  // namespace holdfast
