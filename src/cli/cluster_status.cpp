#include "cli/cluster_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>

#include "cli/directory_cache.h"
#include "cli/process.h"
#include "coordination/status_server.h"
#include "node/node.h"

namespace holdfast::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::chrono::milliseconds kStatusTimeout{500};

std::optional<pid_t> find_running_pid(const ProcessLayout& layout) {
  const std::optional<Process> process = Process::find_by_pid_file(layout.pid_path);
  if (!process || process->is_exiting()) return std::nullopt;
  return process->get_pid();
}

// An answer from any process but `pid`, which may have taken the port, is ignored.
std::optional<NodeReport> parse_report(const HttpResult& result, pid_t pid) {
  const Json document = Json::parse(result.body, nullptr, /*allow_exceptions=*/false);
  if (!document.is_object() || document.value("pid", Json()) != pid) return std::nullopt;
  return parse_node_report(document);
}

Json format_pid(const std::optional<pid_t>& pid) { return pid ? Json(*pid) : Json(); }

Json format_process(const ProcessLayout& layout) {
  return {{"name", layout.name}, {"pid", format_pid(find_running_pid(layout))}};
}

std::string format_table_row(const std::string& name, const std::string& state,
                             const std::optional<pid_t>& pid, const std::string& activity) {
  std::string row = fmt::format("  {:<14} {:<12} {:<12} {}", name, state,
                                pid ? fmt::format("pid {}", *pid) : "", activity);
  row.erase(row.find_last_not_of(' ') + 1);
  return row + '\n';
}

Json format_nodes(const std::vector<NodeStatus>& nodes) {
  Json result = Json::array();
  for (const NodeStatus& node : nodes) {
    result.push_back({{"name", node.layout->name},
                      {"role", node.role},
                      {"pid", format_pid(node.pid)},
                      {"data_directory", node.layout->data_directory},
                      {"client_address", node.layout->kind == ProcessKind::kNode
                                             ? Json(node.layout->get_client_address())
                                             : Json()},
                      {"status_address", node.layout->get_status_address()}});
  }
  return result;
}

std::string format_node_rows(const std::vector<NodeStatus>& nodes) {
  std::string rows;
  for (const NodeStatus& node : nodes) {
    rows += format_table_row(node.layout->name, node.role, node.pid,
                             node.report ? node.report->activity : "");
  }
  return rows;
}

// The directory may be old, so it counts only for a node that cannot tell.
std::string find_pair_name(const NodeStatus& node, const ClusterLayout& layout,
                           const std::optional<FleetDirectory>& directory) {
  if (node.report && node.report->activity != kRegisteringActivity) return node.report->pair_name;
  const std::string& name = node.layout->name;
  if (directory) {
    for (const auto& [pair_id, pair] : directory->pairs) {
      if (pair.has_data_node(name)) return pair.name;
    }
  } else {
    for (const PairLayout& pair : layout.get_pairs()) {
      if (std::ranges::count(pair.nodes, name, &ProcessLayout::name) > 0) return pair.name;
    }
  }
  return "";
}

}  // namespace

NodeReport parse_node_report(const nlohmann::json& document) {
  NodeReport report{.role = document.at("role"),
                    .activity = document.at("activity"),
                    .epoch = document.at("epoch"),
                    .is_in_sync = document.at("in_sync"),
                    .has_volatile_state = document.at("has_volatile_state"),
                    .is_cache_warm = document.value("/buffer_pool/warm"_json_pointer, true),
                    .pair_name = document.at("pair")};
  for (const nlohmann::json& voter : document.value("voters", nlohmann::json::array())) {
    if (voter.at("reachable") == false || voter.at("continuous") == false)
      report.unready_voter_names.insert(voter.at("name").get<std::string>());
  }
  if (!document.value("/archive/url"_json_pointer, "").empty())
    report.archive_lag.emplace(document.value("/archive/lag_s"_json_pointer, 0.0));
  return report;
}

PairStatus summarize_pair(std::vector<NodeStatus> nodes) {
  PairStatus pair{.nodes = std::move(nodes)};
  for (const NodeStatus& node : pair.nodes) {
    if (node.report) pair.epoch = std::max(pair.epoch, node.report->epoch);
  }
  for (NodeStatus& node : pair.nodes) {
    if (!node.report) {
      node.role = node.pid ? "unreachable" : "down";
    } else {
      node.role = node.report->epoch == pair.epoch ? node.report->role : "spare";
    }
  }
  const auto count_synchronized_nodes = [&](std::string_view role) {
    return std::ranges::count_if(pair.nodes, [&](const NodeStatus& node) {
      return node.role == role && node.report->is_in_sync;
    });
  };
  pair.is_in_sync =
      (count_synchronized_nodes("primary") > 0 && count_synchronized_nodes("standby") > 0) ||
      count_synchronized_nodes("replica") >= 2;
  return pair;
}

ClusterStatus fetch_cluster_status(const ClusterLayout& layout, HttpClient& client) {
  std::vector<std::string> addresses;
  std::map<std::string, std::size_t> indexes_by_node;
  for (const ProcessLayout* process : layout.list_processes()) {
    if (!process->is_voter() || !find_running_pid(*process)) continue;
    indexes_by_node[process->name] = addresses.size();
    addresses.push_back(process->get_status_address());
  }
  const std::vector<HttpResult> results =
      client.fetch_from_all(addresses, kStatusPath, kStatusTimeout);

  const auto directory = read_directory_cache(layout.get_gateways().front().cache_path);
  ClusterStatus status;
  std::map<std::string, std::vector<NodeStatus>> nodes_by_pair;
  for (const ProcessLayout* process : layout.list_processes()) {
    if (!process->is_voter()) continue;
    // Looked up again, because the node may have died since it answered.
    NodeStatus node{.pid = find_running_pid(*process), .layout = process};
    if (node.pid && indexes_by_node.contains(process->name)) {
      node.report = parse_report(results[indexes_by_node[process->name]], *node.pid);
    }
    if (process->kind == ProcessKind::kArbiter) {
      status.arbiters.push_back(node);
    } else {
      nodes_by_pair[find_pair_name(node, layout, directory)].push_back(node);
    }
  }

  status.arbiters = summarize_pair(std::move(status.arbiters)).nodes;
  const auto take_pair = [&](std::string name) {
    auto entry = nodes_by_pair.extract(name);
    if (!entry) return;
    PairStatus pair = summarize_pair(std::move(entry.mapped()));
    if (name.empty()) {
      status.pool_nodes = std::move(pair.nodes);
    } else {
      status.pairs.emplace_back(std::move(pair)).name = std::move(name);
    }
  };
  for (const PairLayout& pair : layout.get_pairs()) take_pair(pair.name);
  while (!nodes_by_pair.empty()) take_pair(nodes_by_pair.begin()->first);
  return status;
}

std::string format_status_json(const ClusterLayout& layout, const ClusterStatus& status) {
  Json document{{"pairs", Json::array()},
                {"pool", format_nodes(status.pool_nodes)},
                {"arbiters", format_nodes(status.arbiters)}};
  for (const PairStatus& pair : status.pairs) {
    document["pairs"].push_back({{"name", pair.name},
                                 {"uri", layout.build_uri(pair.name)},
                                 {"epoch", pair.epoch},
                                 {"in_sync", pair.is_in_sync},
                                 {"nodes", format_nodes(pair.nodes)}});
  }
  for (const ProcessLayout& gateway : layout.get_gateways()) {
    document["gateways"].push_back(format_process(gateway));
  }
  document["etcd"] = format_process(layout.get_etcd());
  return document.dump(2) + '\n';
}

std::string format_status_table(const ClusterLayout& layout, const ClusterStatus& status) {
  std::string table;
  for (const PairStatus& pair : status.pairs) {
    table +=
        fmt::format("{}: {}, epoch {}\n{}", pair.name, pair.is_in_sync ? "in sync" : "NOT in sync",
                    pair.epoch, format_node_rows(pair.nodes));
  }
  if (!status.pool_nodes.empty()) table += "pool:\n" + format_node_rows(status.pool_nodes);
  table += "shared processes:\n";
  for (const ProcessLayout* process : layout.list_processes()) {
    if (process->kind == ProcessKind::kNode) continue;
    const std::optional<pid_t> pid = find_running_pid(*process);
    table += format_table_row(process->name, pid ? "running" : "down", pid, "");
  }
  return table;
}

}  // namespace holdfast::cli
