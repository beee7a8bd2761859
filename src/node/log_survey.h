#pragma once

// Reads the logs of nodes from their status endpoints. A retired node has no peer connections, but
// may hold commits that its former pair has lost.

#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "coordination/configuration.h"
#include "coordination/fleet_client.h"
#include "failover/witnessed_commits.h"
#include "replication/log_description.h"

namespace holdfast {

struct NodeLog {
  DirectoryNode node;
  bool is_primary = false;
  // Has no base_lsn, durable_lsn and restore_point. Its condition is kClosed if the node is silent.
  LogDescription log;
  std::optional<Configuration> record;  // Of the pair that the node runs.
};

// Returns the field "log" of a status document.
nlohmann::json format_log(const LogDescription& log, const std::optional<Configuration>& record);

// Asks each of `nodes` once.
std::vector<NodeLog> fetch_node_logs(FleetClient& fleet, const std::vector<DirectoryNode>& nodes,
                                     Duration idle_timeout = FleetClient::kStatusTimeout);

// Returns what the retired nodes of the pair with `record` have seen.
std::vector<WitnessedCommit> survey_retired_nodes(FleetClient& fleet, const Configuration& record);

// Returns whether two members of the pair `pair_id` have every commit of `log`.
bool is_log_redundant(FleetClient& fleet, PairId pair_id, const LogDescription& log);

}  // namespace holdfast
