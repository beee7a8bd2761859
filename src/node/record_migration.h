#pragma once

// Releases up to 0.2.0 kept a pair's record in etcd, under its name, and listed its nodes in a
// directory of their own. The first upgraded node swaps that record for one of format version 2,
// which adds the voters. That swap is the commit point: every node then finds the same first
// record, earlier swaps in flight fail, and the earlier releases reject the format.

#include <optional>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "coordination/configuration.h"
#include "coordination/fleet_client.h"
#include "replication/log_description.h"

namespace holdfast {

// The operator must first stop or start other processes.
struct MigrationDelayedError : std::runtime_error {
  MigrationDelayedError(const std::string& message, std::string name)
      : std::runtime_error(message), pair_name(std::move(name)) {}

  std::string pair_name;
};

// Returns the first record of the pair to which an earlier release assigned `node_name`, whose data
// is `log`. Returns nothing if there is no such pair, if it has other data, or if the fleet
// directory has a later record of it. Throws MigrationDelayedError.
std::optional<Configuration> migrate_record(FleetClient& fleet, const std::string& node_name,
                                            const LogDescription& log);

// Returns the names of such pairs of which no upgraded node has started yet.
std::vector<std::string> list_unmigrated_pairs(FleetClient& fleet);

// Returns whether etcd has the directory of such a release.
bool has_released_directory(EtcdClient& etcd);

}  // namespace holdfast
