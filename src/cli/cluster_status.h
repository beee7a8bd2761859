#pragma once

#include <sys/types.h>
#include <chrono>

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cli/cluster_layout.h"
#include "coordination/http_client.h"

namespace holdfast::cli {

// What a node says about itself at its status endpoint.
struct NodeReport {
  std::string role;
  std::string activity;
  std::uint64_t epoch = 0;
  bool is_in_sync = false;
  bool has_volatile_state = false;
  bool is_cache_warm = false;
  std::string pair_name;                      // Empty if it has none.
  std::set<std::string> unready_voter_names;  // Those that are unreachable or not continuous.
  std::optional<std::chrono::duration<double>> archive_lag;  // Absent if it has no archive.
};

struct NodeStatus {
  std::optional<pid_t> pid;          // Absent if the process is down.
  std::optional<NodeReport> report;  // Absent if it did not answer.
  std::string role;                  // primary, standby, spare, unreachable or down.
  const ProcessLayout* layout = nullptr;
};

struct PairStatus {
  std::uint64_t epoch = 0;  // The highest that a node reports.
  bool is_in_sync = false;
  std::vector<NodeStatus> nodes;
  std::string name;
};

struct ClusterStatus {
  std::vector<PairStatus> pairs;       // Those of get_pairs() first.
  std::vector<NodeStatus> pool_nodes;  // Unassigned or retired.
  std::vector<NodeStatus> arbiters;
};

// `document` is an answer of a node's status endpoint.
NodeReport parse_node_report(const nlohmann::json& document);

// Derives the pair's state, and each `role`, from the `pid` and `report` of its nodes. Only a
// claim in the highest epoch counts, and both members must confirm that they are in sync.
PairStatus summarize_pair(std::vector<NodeStatus> nodes);

// Asks all nodes concurrently, for at most half a second, and does not depend on etcd. The result
// refers to `layout`.
ClusterStatus fetch_cluster_status(const ClusterLayout& layout, HttpClient& client);

std::string format_status_json(const ClusterLayout& layout, const ClusterStatus& status);
std::string format_status_table(const ClusterLayout& layout, const ClusterStatus& status);

}  // namespace holdfast::cli
