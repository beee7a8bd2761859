#include "cli/fleet_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "cli/cluster_status.h"
#include "fleet/capacity.h"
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
      {"ready", get_field(status, "/ready") == true},
      {"activity", get_field(status, "/activity")},
      {"disk_available_size", get_field(status, "/disk/available_size")},
      {"disk_reserve_size", get_field(status, "/disk/reserve_size")},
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

// A record names the continuity id of a voter only after that has stored an earlier record.
ordered_json list_pending_voters(const json& primary_status) {
  ordered_json names = ordered_json::array();
  for (const json& voter : get_field(primary_status, "/log/record/voters")) {
    if (voter.at("continuity_id") == 0) names.push_back(voter.at("node_name").get<std::string>());
  }
  return names;
}

// A takeover would change these for applications.
std::set<std::string> list_differing_settings(const std::vector<DirectoryNode>& nodes,
                                              const std::map<std::string, json>& statuses) {
  std::map<std::string, json> first_values;
  std::set<std::string> names;
  for (const DirectoryNode& node : nodes) {
    const json settings = get_field(statuses.at(node.name), "/settings");
    for (const auto& [name, value] : settings.items()) {
      if (first_values.emplace(name, value).first->second != value) names.insert(name);
    }
  }
  return names;
}

// Only the primary knows whether the arbiter's peer port and disk work.
ordered_json summarize_arbiter(const DirectoryNode& node, const json& status,
                               const json& primary_status) {
  const json voters = get_field(primary_status, "/voters");
  const bool is_rejected = std::any_of(voters.begin(), voters.end(), [&](const json& voter) {
    return voter.at("name") == node.name && voter.at("reachable") == false;
  });
  return {{"name", node.name},
          {"machine", node.machine},
          {"reachable", !status.is_null()},
          {"voting", !status.is_null() && !is_rejected}};
}

ordered_json summarize_pair_nodes(const FleetDirectory& directory, PairId pair_id,
                                  std::map<std::string, json>& statuses) {
  const std::string& pair_name = directory.pairs.at(pair_id).name;
  const std::vector<DirectoryNode> nodes = directory.list_data_nodes(pair_id);
  // A node that runs another pair, or this one under its former name, has no role here.
  const auto is_in_pair = [&](const json& status) {
    return get_field(status, "/pair") == pair_name &&
           get_field(status, "/pair_id") == format_pair_id(pair_id);
  };
  std::vector<NodeStatus> reports(nodes.size());
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const json& status = statuses[nodes[index].name];
    if (status.is_null()) continue;
    reports[index].report =
        is_in_pair(status) ? parse_node_report(status) : NodeReport{.role = "spare"};
  }
  const PairStatus pair = summarize_pair(std::move(reports));
  const auto primary = std::ranges::find(pair.nodes, "primary", &NodeStatus::role);
  const json primary_status =
      primary == pair.nodes.end() ? json() : statuses.at(nodes[primary - pair.nodes.begin()].name);
  ordered_json result{{"name", pair_name},
                      {"id", format_pair_id(pair_id)},
                      {"epoch", pair.epoch},
                      {"in_sync", pair.is_in_sync},
                      {"name_conflict", directory.list_pairs_named(pair_name).size() > 1},
                      {"unverified", get_field(primary_status, "/engine/unverified") == true},
                      {"operator_command", nullptr},
                      {"critical_zones", list_critical_zones(directory, pair_id)},
                      {"differing_settings", list_differing_settings(nodes, statuses)},
                      {"pending_voters", list_pending_voters(primary_status)},
                      {"in_doubt_transaction_count",
                       get_field(primary_status, "/engine/in_doubt_transaction_count")},
                      {"nodes", ordered_json::array()},
                      {"arbiters", ordered_json::array()}};
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const json& status = statuses[nodes[index].name];
    ordered_json node =
        summarize_node(nodes[index], pair.nodes[index].role, status, primary_status);
    if (!is_in_pair(status)) {
      node["ready"] = false;
    } else if (result["operator_command"].is_null()) {
      result["operator_command"] = get_field(status, "/operator_command");
    }
    result["nodes"].push_back(std::move(node));
  }
  for (const DirectoryNode& node : directory.list_arbiters(pair_id)) {
    result["arbiters"].push_back(summarize_arbiter(node, statuses[node.name], primary_status));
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

// A statement fails when it reaches the reserve, and its rollback returns the disk to above that.
std::string format_disk_note(const std::string& pair_name, const ordered_json& node) {
  const ordered_json& available_size = node.at("disk_available_size");
  const ordered_json& reserve_size = node.at("disk_reserve_size");
  if (available_size.is_null() || available_size >= 2 * reserve_size.get<std::uint64_t>())
    return {};
  return fmt::format(
      "{}: the disk of node {} is {}: {} are available, and a member refuses writes below {}\n",
      pair_name, format_cell(node.at("name")), available_size < reserve_size ? "full" : "low",
      format_size_cell(available_size), format_size_cell(reserve_size));
}

std::string format_pair_notes(const ordered_json& pair) {
  const std::string name = pair.at("name");
  std::string notes;
  if (pair.at("name_conflict") == true) {
    notes += fmt::format(
        "{}: another pair has this name, so no gateway serves it; rename or delete one by its id, "
        "here {}\n",
        name, format_cell(pair.at("id")));
  }
  for (const ordered_json& arbiter : pair.at("arbiters")) {
    if (arbiter.at("voting") == true) continue;
    notes += fmt::format("{}: arbiter {} {}\n", name, format_cell(arbiter.at("name")),
                         arbiter.at("reachable") == true
                             ? "cannot vote; check its disk and its peer address"
                             : "is unreachable");
  }
  for (const ordered_json& node : pair.at("nodes")) notes += format_disk_note(name, node);
  for (const ordered_json& voter_name : pair.at("pending_voters")) {
    notes += fmt::format("{}: voter {} has not stored the pair's record yet\n", name,
                         format_cell(voter_name));
  }
  for (const ordered_json& zone : pair.at("critical_zones")) {
    notes +=
        fmt::format("{}: the loss of zone {} would leave no quorum\n", name, format_cell(zone));
  }
  if (const std::vector<std::string> settings = pair.at("differing_settings"); !settings.empty()) {
    notes += fmt::format("{}: its nodes differ in {}, which a takeover would change\n", name,
                         fmt::join(settings, ", "));
  }
  if (!pair.at("operator_command").is_null()) {
    notes += fmt::format("{}: if its absent nodes cannot return, see: {}\n", name,
                         format_cell(pair.at("operator_command")));
  }
  return notes;
}

}  // namespace

ordered_json summarize_fleet(const FleetDirectory& directory,
                             std::map<std::string, json> statuses) {
  ordered_json fleet{{"pairs", ordered_json::array()},
                     {"pool", ordered_json::array()},
                     {"arbiters", ordered_json::array()}};
  for (const PairId pair_id : directory.list_pairs()) {
    fleet["pairs"].push_back(summarize_pair_nodes(directory, pair_id, statuses));
  }
  for (const auto& [name, node] : directory.nodes) {
    if (node.is_dedicated_arbiter)
      fleet["arbiters"].push_back(summarize_node(node, "arbiter", statuses[name], json()));
    if (node.is_dedicated_arbiter || node.state == NodeState::kAssigned) continue;
    fleet["pool"].push_back(
        summarize_node(node, format_node_state(node.state), statuses.at(name), json()));
  }
  fleet["overloaded_machines"] = ordered_json::array();
  for (const auto& [name, load] : measure_machine_loads(directory)) {
    if (load.node_count <= load.capacity) continue;
    fleet["overloaded_machines"].push_back(
        {{"name", name}, {"node_count", load.node_count}, {"capacity", load.capacity}});
  }
  return fleet;
}

std::string format_fleet_table(const ordered_json& fleet) {
  std::vector<Row> rows = {{"PAIR", "IN SYNC", "NODE", "ROLE", "EPOCH", "LAG", "CACHE", "WARMTH",
                            "SESSIONS", "TRANSACTIONS", "LOCKS", "WAITERS", "ACTIVITY"}};
  std::size_t in_sync_count = 0;
  std::string notes;
  for (const ordered_json& pair : fleet.at("pairs")) {
    const bool is_in_sync = pair.at("in_sync");
    notes += format_pair_notes(pair);
    if (const ordered_json& count = pair.at("in_doubt_transaction_count"); count > 0) {
      notes += fmt::format("pair {}: {} transactions are in doubt; see pg_prepared_xacts\n",
                           format_cell(pair.at("name")), format_cell(count));
    }
    if (pair.at("unverified") == true) {
      notes += fmt::format(
          "pair {}: refuses statements until it is equal to the other pairs of its database; its "
          "primary's log names the differences\n",
          format_cell(pair.at("name")));
    }
    in_sync_count += is_in_sync ? 1 : 0;
    const std::string sync_state = is_in_sync ? "yes" : "NO";
    for (const ordered_json& node : pair.at("nodes")) {
      rows.push_back(format_node_row(pair.at("name"), sync_state, node));
    }
    if (pair.at("nodes").empty()) rows.push_back({pair.at("name"), sync_state, "-"});
  }
  for (const ordered_json& node : fleet.at("pool")) rows.push_back(format_node_row("-", "-", node));
  for (const ordered_json& machine : fleet.at("overloaded_machines")) {
    notes += fmt::format("machine {}: has {} data nodes, but capacity for only {} as members\n",
                         format_cell(machine.at("name")), format_cell(machine.at("node_count")),
                         format_cell(machine.at("capacity")));
  }
  return fmt::format("{}{}{} of {} pairs in sync\n", align_columns(rows), notes, in_sync_count,
                     fleet.at("pairs").size());
}

}  // namespace holdfast::cli
