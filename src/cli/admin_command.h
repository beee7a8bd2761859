#pragma once

// The frame of the commands that administer a fleet. For example:
//
//   add_admin_command(program, "count", "Count the pairs", {}, [](const AdminOptions& options) {
//     FleetClient fleet = create_fleet_client(options);
//     fmt::print("{}\n", fleet.fetch_directory().pairs.size());
//   });

#include "cli/command.h"
#include "cli/server_options.h"
#include "coordination/fleet_client.h"

namespace holdfast::cli {

// Returns a client with the administrator's credentials, for etcd and for the status endpoints.
inline FleetClient create_fleet_client(const AdminOptions& options,
                                       Duration timeout = FleetClient::kDefaultTimeout) {
  return FleetClient(options.etcd, timeout, options.tls_directory);
}

// Adds a command with `definitions` and the options of AdminOptions. They come from flags, and from
// the file that --config names or the one of the local cluster in --data-dir.
CLI::App& add_admin_command(CLI::App& parent, const std::string& name,
                            const std::string& description,
                            std::vector<OptionDefinition> definitions,
                            std::function<void(const AdminOptions&)> run_command);

// The option --pair of a command that acts on one pair, for select_pair().
OptionDefinition define_pair_option(std::string& pair_name);
// Resolves `pair_name` or, if it is empty, returns the fleet's only pair. Throws
// std::runtime_error.
PairId select_pair(const FleetDirectory& directory, const std::string& pair_name);

}  // namespace holdfast::cli
