#include "cli/cluster_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>

#include "cli/process.h"
#include "node/status_server.h"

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

}  // namespace

NodeReport parse_node_report(const nlohmann::json& document) {
  return NodeReport{.role = document.at("role"),
                    .activity = document.at("activity"),
                    .epoch = document.at("epoch"),
                    .is_in_sync = document.at("in_sync"),
                    .has_volatile_state = document.at("has_volatile_state")};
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
  const auto has_synchronized_member = [&](std::string_view role) {
    return std::ranges::any_of(pair.nodes, [&](const NodeStatus& node) {
      return node.role == role && node.report->is_in_sync;
    });
  };
  pair.is_in_sync = has_synchronized_member("primary") && has_synchronized_member("standby");
  return pair;
}

std::vector<PairStatus> fetch_cluster_status(const ClusterLayout& layout, HttpClient& client) {
  std::map<std::string, std::future<HttpResult>> results_by_node;
  for (const ProcessLayout* process : layout.list_processes()) {
    if (process->kind != ProcessKind::kNode || !find_running_pid(*process)) continue;
    results_by_node[process->name] = client.send_request(
        {.address = process->get_status_address(), .path = kStatusPath, .timeout = kStatusTimeout});
  }
  for (const auto& [name, result] : results_by_node) result.wait();

  std::vector<PairStatus> pairs;
  for (const PairLayout& pair : layout.get_pairs()) {
    std::vector<NodeStatus> nodes;
    for (const ProcessLayout& node_layout : pair.nodes) {
      // Looked up again, because the node may have died since it answered.
      NodeStatus& node = nodes.emplace_back(find_running_pid(node_layout));
      if (node.pid && results_by_node.contains(node_layout.name)) {
        node.report = parse_report(results_by_node[node_layout.name].get(), *node.pid);
      }
    }
    pairs.push_back(summarize_pair(std::move(nodes)));
  }
  return pairs;
}

std::string format_status_json(const ClusterLayout& layout, const std::vector<PairStatus>& pairs) {
  Json document;
  for (std::size_t pair_index = 0; pair_index < pairs.size(); ++pair_index) {
    const PairLayout& pair_layout = layout.get_pairs()[pair_index];
    const PairStatus& pair = pairs[pair_index];
    Json nodes;
    for (std::size_t index = 0; index < pair.nodes.size(); ++index) {
      const ProcessLayout& node_layout = pair_layout.nodes[index];
      nodes.push_back({{"name", node_layout.name},
                       {"role", pair.nodes[index].role},
                       {"pid", format_pid(pair.nodes[index].pid)},
                       {"data_directory", node_layout.data_directory},
                       {"client_address", node_layout.get_client_address()},
                       {"status_address", node_layout.get_status_address()}});
    }
    document["pairs"].push_back({{"name", pair_layout.name},
                                 {"uri", layout.build_uri(pair_layout)},
                                 {"epoch", pair.epoch},
                                 {"in_sync", pair.is_in_sync},
                                 {"nodes", std::move(nodes)}});
  }
  for (const ProcessLayout& gateway : layout.get_gateways()) {
    document["gateways"].push_back(format_process(gateway));
  }
  document["etcd"] = format_process(layout.get_etcd());
  return document.dump(2) + '\n';
}

std::string format_status_table(const ClusterLayout& layout, const std::vector<PairStatus>& pairs) {
  std::string table;
  for (std::size_t pair_index = 0; pair_index < pairs.size(); ++pair_index) {
    const PairLayout& pair_layout = layout.get_pairs()[pair_index];
    const PairStatus& pair = pairs[pair_index];
    table += fmt::format("{}: {}, epoch {}\n", pair_layout.name,
                         pair.is_in_sync ? "in sync" : "NOT in sync", pair.epoch);
    for (std::size_t index = 0; index < pair.nodes.size(); ++index) {
      const NodeStatus& node = pair.nodes[index];
      table += format_table_row(pair_layout.nodes[index].name, node.role, node.pid,
                                node.report ? node.report->activity : "");
    }
  }
  table += "shared processes:\n";
  for (const ProcessLayout* process : layout.list_processes()) {
    if (process->kind == ProcessKind::kNode) continue;
    const std::optional<pid_t> pid = find_running_pid(*process);
    table += format_table_row(process->name, pid ? "running" : "down", pid, "");
  }
  return table;
}

}  // namespace holdfast::cli
