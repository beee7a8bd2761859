#include "cli/fleet_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "cli/cluster_status.h"
#include "storage/page.h"

namespace holdfast::cli {
namespace {

using nlohmann::json;
using nlohmann::ordered_json;
using Row = std::vector<std::string>;

// Returns null if the node did not answer, or its release lacks the field.
json get_field(const json& status, const char* pointer) {
  return status.is_object() ? status.value(json::json_pointer(pointer), json()) : json();
}

json find_lag_size(const json& primary_status, const std::string& node_name) {
  for (const json& follower : get_field(primary_status, "/followers")) {
    if (follower.at("name") == node_name) return follower.value("lag_size", json());
  }
  return {};
}

// Followers load the leaves that the primary holds, so the ratio of the counts estimates the share.
json estimate_cache_warmth(const json& status, const json& primary_status) {
  const json page_count = get_field(status, "/buffer_pool/resident_page_count");
  const json primary_count = get_field(primary_status, "/buffer_pool/resident_page_count");
  if (page_count.is_null() || primary_count.is_null()) return {};
  return page_count >= primary_count ? 1.0 : page_count.get<double>() / primary_count.get<double>();
}

ordered_json summarize_node(const DirectoryNode& node, std::string_view role, const json& status,
                            const json& primary_status) {
  const json page_count = get_field(status, "/buffer_pool/resident_page_count");
  return {
      {"name", node.name},
      {"machine", node.machine},
      {"role", status.is_null() ? "unreachable" : role},
      {"ready",
       get_field(status, "/ready") == true && get_field(status, "/pair") == node.pair_name},
      {"activity", get_field(status, "/activity")},
      {"release", get_field(status, "/release")},
      {"epoch", get_field(status, "/epoch")},
      {"lag_size", find_lag_size(primary_status, node.name)},
      {"cache_size",
       page_count.is_null() ? json() : json(page_count.get<std::uint64_t>() * storage::kPageSize)},
      {"cache_warmth", estimate_cache_warmth(status, primary_status)},
      {"session_count", get_field(status, "/engine/session_count")},
      {"transaction_count", get_field(status, "/engine/transaction_count")},
      {"lock_count", get_field(status, "/engine/lock_count")},
      {"waiter_count", get_field(status, "/engine/waiter_count")}};
}

ordered_json summarize_pair_nodes(const std::string& pair_name,
                                  const std::vector<DirectoryNode>& nodes,
                                  const std::map<std::string, json>& statuses) {
  std::vector<NodeStatus> reports(nodes.size());
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const json& status = statuses.at(nodes[index].name);
    if (status.is_null()) continue;
    // A node that still runs the pair under its former name has no role in this one.
    reports[index].report =
        status.at("pair") == pair_name ? parse_node_report(status) : NodeReport{.role = "spare"};
  }
  const PairStatus pair = summarize_pair(std::move(reports));
  const auto primary = std::ranges::find(pair.nodes, "primary", &NodeStatus::role);
  const json primary_status =
      primary == pair.nodes.end() ? json() : statuses.at(nodes[primary - pair.nodes.begin()].name);
  ordered_json result{{"name", pair_name},
                      {"epoch", pair.epoch},
                      {"in_sync", pair.is_in_sync},
                      {"nodes", ordered_json::array()}};
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    result["nodes"].push_back(summarize_node(nodes[index], pair.nodes[index].role,
                                             statuses.at(nodes[index].name), primary_status));
  }
  return result;
}

std::string format_cell(const ordered_json& value) {
  if (value.is_null()) return "-";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string format_size_cell(const ordered_json& value) {
  constexpr std::array kUnits = {"B", "kB", "MB", "GB", "TB"};
  if (value.is_null()) return "-";
  auto size = value.get<std::uint64_t>();
  std::size_t unit_index = 0;
  for (; size >= 10 * std::uint64_t{1024} && unit_index + 1 < kUnits.size(); ++unit_index) {
    size /= 1024;
  }
  return fmt::format("{}{}", size, kUnits.at(unit_index));
}

Row format_node_row(std::string pair_name, std::string sync_state, const ordered_json& node) {
  const ordered_json& warmth = node.at("cache_warmth");
  return {std::move(pair_name),
          std::move(sync_state),
          format_cell(node.at("name")),
          format_cell(node.at("role")),
          format_cell(node.at("epoch")),
          format_size_cell(node.at("lag_size")),
          format_size_cell(node.at("cache_size")),
          warmth.is_null() ? "-" : fmt::format("{:.0f}%", 100 * warmth.get<double>()),
          format_cell(node.at("session_count")),
          format_cell(node.at("transaction_count")),
          format_cell(node.at("lock_count")),
          format_cell(node.at("waiter_count")),
          format_cell(node.at("activity"))};
}

std::string align_columns(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t index = 0; index + 1 < row.size(); ++index) {
      text += fmt::format("{:<{}}  ", row[index], widths[index]);
    }
    text += row.back() + '\n';
  }
  return text;
}

}  // namespace

ordered_json summarize_fleet(const FleetDirectory& directory,
                             const std::map<std::string, json>& statuses) {
  ordered_json fleet{{"pairs", ordered_json::array()}, {"pool", ordered_json::array()}};
  for (const auto& [name, pair] : directory.pairs) {
    fleet["pairs"].push_back(summarize_pair_nodes(name, directory.list_pair_nodes(name), statuses));
  }
  for (const auto& [name, node] : directory.nodes) {
    if (node.state == NodeState::kAssigned) continue;
    fleet["pool"].push_back(
        summarize_node(node, format_node_state(node.state), statuses.at(name), json()));
  }
  return fleet;
}

std::string format_fleet_table(const ordered_json& fleet) {
  std::vector<Row> rows = {{"PAIR", "IN SYNC", "NODE", "ROLE", "EPOCH", "LAG", "CACHE", "WARMTH",
                            "SESSIONS", "TRANSACTIONS", "LOCKS", "WAITERS", "ACTIVITY"}};
  std::size_t in_sync_count = 0;
  for (const ordered_json& pair : fleet.at("pairs")) {
    const bool is_in_sync = pair.at("in_sync");
    in_sync_count += is_in_sync ? 1 : 0;
    const std::string sync_state = is_in_sync ? "yes" : "NO";
    for (const ordered_json& node : pair.at("nodes")) {
      rows.push_back(format_node_row(pair.at("name"), sync_state, node));
    }
    if (pair.at("nodes").empty()) rows.push_back({pair.at("name"), sync_state, "-"});
  }
  for (const ordered_json& node : fleet.at("pool")) rows.push_back(format_node_row("-", "-", node));
  return fmt::format("{}{} of {} pairs in sync\n", align_columns(rows), in_sync_count,
                     fleet.at("pairs").size());
}

}  // namespace holdfast::cli
