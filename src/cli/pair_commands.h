#pragma once

// The commands that change the pairs of a fleet. Each returns once the change has taken effect, and
// throws std::runtime_error otherwise.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cli/server_options.h"
#include "coordination/fleet_client.h"

namespace holdfast::cli {

// The arguments of `holdfast pair` and `holdfast pool`.
struct FleetCommand {
  AdminOptions options;
  std::vector<std::string> names;
  std::vector<std::string> node_names;
  std::optional<std::uint64_t> spare_count;
  std::string source_address;  // Not empty: the new pair is a replica.
  bool is_json = false;
  bool is_forced = false;
};

// Creates all of the pairs or none.
std::vector<PairId> create_pairs(const FleetCommand& command, FleetClient& fleet);
void rename_pair(const FleetCommand& command, FleetClient& fleet);
void delete_pair(const FleetCommand& command, FleetClient& fleet);

}  // namespace holdfast::cli
