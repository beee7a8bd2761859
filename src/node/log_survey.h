#pragma once

// Reads the logs of nodes from their status endpoints. A node outside a pair has no peer
// connections, but may hold the pair's last commits, above all if the fleet directory was restored
// from a snapshot.

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "coordination/fleet_client.h"
#include "replication/log_description.h"

namespace holdfast {

struct NodeLog {
  DirectoryNode node;
  bool has_answered = false;
  bool is_primary = false;
  // Only the condition, data_id, history, end_position and published_lsn are set.
  LogDescription log;
  std::optional<Configuration> stored_record;
};

// Returns the field "log" of a status document.
nlohmann::json format_log(const LogDescription& log,
                          const std::optional<Configuration>& stored_record);

// Asks `node` once.
NodeLog fetch_node_log(FleetClient& fleet, const DirectoryNode& node);

// Asks `nodes` and every node that the directory has in no pair. Waits 1 s for those that are
// silent, and 10 s for those that are still reading their logs.
std::vector<NodeLog> survey_logs(FleetClient& fleet, std::vector<DirectoryNode> nodes = {});

// Removes the former pair from the entry of the retired node `node_name`, if that pair does not
// have the node's data `data_id`, as after a restore of a backup into its directory.
void forget_former_pair(FleetClient& fleet, const std::string& node_name, DataId data_id);

}  // namespace holdfast
