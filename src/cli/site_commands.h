#pragma once

#include <string>

#include "cli/admin_command.h"
#include "coordination/configuration.h"

namespace holdfast::cli {

// Adds `site` and its subcommands.
void add_site_commands(CLI::App& parent);

// The following functions throw std::runtime_error.

// Returns the source epoch for a forced promotion of the pair `replica`. Throws if its source is
// serving.
Epoch prepare_replica_promotion(const AdminOptions& options, const Configuration& replica);

// Returns the record of the pair that has a data node at `source_address`, if that pair may get the
// replica `replica_id`, which is 0 for a new one.
Configuration fetch_source_record(const AdminOptions& options, const std::string& source_address,
                                  PairId replica_id);

// Connects `replica_id`, which the directory of `fleet` lists as a new replica, to its source, and
// waits until its nodes have caught up. Repeating it is harmless.
void attach_replica(const AdminOptions& options, FleetClient& fleet, PairId replica_id,
                    const std::string& source_address);

}  // namespace holdfast::cli
