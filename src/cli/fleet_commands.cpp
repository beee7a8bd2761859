#include "cli/fleet_commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <ranges>
#include <thread>

#include "cli/admin_command.h"
#include "cli/option_builders.h"
#include "cli/option_values.h"
#include "fleet/name_claim.h"
#include "fleet/placement.h"
#include "node/log_survey.h"

namespace holdfast::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::chrono::seconds kCreationTimeout{60};
// An undisturbed node reads the directory every 10 s.
constexpr std::chrono::seconds kDepartureTimeout{30};
constexpr std::chrono::seconds kRegistrationTimeout{5};

struct FleetCommand {
  std::vector<std::string> names;
  std::vector<std::string> node_names;
  std::optional<std::uint64_t> spare_count;
  bool is_json = false;
  bool is_forced = false;
};

// Prints `nodes` with the role that each reports, or "unreachable".
void print_nodes(FleetClient& fleet, const std::vector<DirectoryNode>& nodes, bool is_json) {
  const std::vector<nlohmann::json> statuses = fleet.fetch_statuses(nodes);
  Json rows = Json::array();
  constexpr const char* kRowFormat = "{:<16} {:<20} {:<24} {:<12} {}\n";
  std::string table = fmt::format(kRowFormat, "PAIR", "NODE", "STATE", "ZONE", "MACHINE");
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const DirectoryNode& node = nodes[index];
    std::string state(format_node_state(node.state));
    if (statuses[index].is_null()) {
      state = node.state == NodeState::kAssigned ? "unreachable"
                                                 : fmt::format("{}, unreachable", state);
    } else if (node.state == NodeState::kAssigned) {
      state = statuses[index].at("role");
    }
    rows.push_back({{"pair", node.pair_name},
                    {"node", node.name},
                    {"state", state},
                    {"machine", node.machine},
                    {"zone", node.zone},
                    {"spare_host", node.is_spare_host},
                    {"status_address", node.status_address}});
    table += fmt::format(kRowFormat, node.pair_name, node.name, state, node.zone,
                         node.machine + (node.is_spare_host ? " (spare host)" : ""));
  }
  fmt::print("{}", is_json ? rows.dump(2) + '\n' : table);
}

void print_pairs(FleetClient& fleet, const std::vector<std::string>& pair_names, bool is_json) {
  std::vector<DirectoryNode> nodes;
  for (const std::string& name : pair_names) {
    std::ranges::move(fleet.get_directory().list_pair_nodes(name), std::back_inserter(nodes));
  }
  print_nodes(fleet, nodes, is_json);
}

// Each pause exceeds the gateways' poll interval, so that they know the pairs afterwards.
// A pair that was grouped again after the loss of etcd's data waits for `holdfast promote`.
void wait_until_in_sync(FleetClient& fleet, std::vector<std::string> pair_names) {
  const auto is_settled = [&](const std::string& name) {
    for (const auto& status : fleet.fetch_statuses(fleet.get_directory().list_pair_nodes(name))) {
      if (!status.is_object() || status.at("pair") != name) continue;
      if (status.at("in_sync") == true) return true;
      if (status.at("needs_operator") == true) {
        fmt::print(stderr, "holdfast: pair {} does not serve yet. Node {} reports: {}\n", name,
                   status.at("name").get<std::string>(), status.at("activity").get<std::string>());
        return true;
      }
    }
    return false;
  };
  const auto deadline = std::chrono::steady_clock::now() + kCreationTimeout;
  while (!pair_names.empty()) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(
          fmt::format("the directory was changed, but these pairs are not in sync after {} s: {}; "
                      "see the logs of the nodes",
                      kCreationTimeout.count(), fmt::join(pair_names, ", ")));
    }
    std::this_thread::sleep_for(2 * kDirectoryPollInterval);
    std::erase_if(pair_names, is_settled);
  }
}

// A node registers shortly after its service has started.
void wait_for_registration(FleetClient& fleet, const std::vector<std::string>& node_names) {
  const auto deadline = std::chrono::steady_clock::now() + kRegistrationTimeout;
  for (const std::string& name : node_names) {
    while (!fleet.fetch_directory().nodes.contains(name) &&
           std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kDirectoryPollInterval);
    }
  }
}

// A node that has just started with restored data may not have corrected its own entry yet.
void correct_former_pairs(FleetClient& fleet, const std::vector<std::string>& node_names) {
  const auto has_former_pair = [&](const DirectoryNode& node) {
    return node.state == NodeState::kRetired && !node.pair_name.empty() &&
           std::ranges::count(node_names, node.name) > 0;
  };
  if (std::ranges::none_of(fleet.get_directory().nodes | std::views::values, has_former_pair))
    return;
  for (const NodeLog& other : survey_logs(fleet)) {
    if (has_former_pair(other.node) && other.log.condition == DataCondition::kIntact) {
      forget_former_pair(fleet, other.node.name, other.log.data_id);
    }
  }
}

// One write creates all of the pairs or none.
void create_pairs(const FleetCommand& command, FleetClient& fleet) {
  for (const std::string& name : command.names) parse_name(name);
  if (!command.node_names.empty() && (command.names.size() > 1 || command.spare_count)) {
    throw std::runtime_error("--nodes lists every node of one pair; give one name and no --spares");
  }
  wait_for_registration(fleet, command.node_names);
  correct_former_pairs(fleet, command.node_names);
  const NodeNames live_nodes =
      fleet.list_live_nodes(fleet.fetch_directory().list_unassigned_nodes());
  fleet.update_directory([&](FleetDirectory& directory) {
    for (const std::string& name : command.names) {
      if (command.node_names.empty()) {
        create_pair(directory, name, command.spare_count.value_or(1), live_nodes);
      } else {
        create_pair_from_nodes(directory, name, command.node_names);
      }
      set_name_time(directory, name, get_unix_time());
    }
  });
  wait_until_in_sync(fleet, command.names);
  print_pairs(fleet, command.names, command.is_json);
}

// Sessions are on the primary and survive on its mirror. Without a record, any node may be either.
void check_pair_is_unused(FleetClient& fleet, const std::string& pair_name,
                          const std::vector<DirectoryNode>& nodes) {
  const std::optional<VersionedConfiguration> record = fleet.fetch_record(pair_name);
  const std::vector<nlohmann::json> statuses =
      fleet.fetch_statuses(nodes, FleetClient::kLivenessTimeout);
  std::optional<std::string> silent_member_name;
  std::uint64_t session_count = 0;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const nlohmann::json& status = statuses[index];
    if (!status.is_object()) {
      if (!record || record->configuration.has_member(nodes[index].name)) {
        silent_member_name = nodes[index].name;
      }
    } else if (status.at("role") != "spare") {
      session_count =
          std::max(session_count, status.at("engine").at("session_count").get<std::uint64_t>());
    }
  }
  if (session_count > 0) {
    throw std::runtime_error(
        fmt::format("pair \"{}\" has {} open sessions; close them, or end them with --force",
                    pair_name, session_count));
  }
  const auto has_later_epoch = [&](const nlohmann::json& status) {
    return status.is_object() &&
           status.at("epoch") > (record ? record->configuration.epoch : Epoch{});
  };
  if (silent_member_name || std::ranges::any_of(statuses, has_later_epoch)) {
    throw std::runtime_error(fmt::format(
        "pair \"{}\" may have open sessions, because {}; retry, or end them with --force",
        pair_name,
        silent_member_name ? "node " + *silent_member_name + " does not answer"
                           : "its members are changing"));
  }
}

void wait_for_departure(FleetClient& fleet, const std::string& pair_name,
                        std::vector<DirectoryNode> nodes) {
  const auto has_left = [&](const DirectoryNode& node) {
    const nlohmann::json status = fleet.fetch_statuses({node}).front();
    if (status.is_object()) return status.at("pair") != pair_name;
    if (!fleet.list_live_nodes({node}).empty()) return false;
    fmt::print(stderr, "holdfast: node {} does not answer; it follows when it next reads etcd\n",
               node.name);
    return true;
  };
  const auto deadline = std::chrono::steady_clock::now() + kDepartureTimeout;
  while (!nodes.empty()) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(fmt::format(
          R"(the directory was changed, but node "{}" still runs pair "{}" after {} s; check that it reaches etcd)",
          nodes.front().name, pair_name, kDepartureTimeout.count()));
    }
    std::this_thread::sleep_for(2 * kDirectoryPollInterval);
    std::erase_if(nodes, has_left);
  }
}

// With one name it deletes the pair, and with two it renames it.
void release_pair_name(const FleetCommand& command, FleetClient& fleet) {
  const RecordMove move{command.names.front(),
                        command.names.size() > 1 ? parse_name(command.names.back()) : ""};
  std::vector<DirectoryNode> nodes;
  const auto change_directory = [&](FleetDirectory& directory) {
    nodes = directory.list_pair_nodes(move.pair_name);
    if (move.new_name.empty()) {
      delete_pair(directory, move.pair_name);
    } else {
      rename_pair(directory, move.pair_name, move.new_name);
      set_name_time(directory, move.new_name, get_unix_time());
    }
    if (!command.is_forced) check_pair_is_unused(fleet, move.pair_name, nodes);
  };
  fleet.update_directory(change_directory, move);
  wait_for_departure(fleet, move.pair_name, nodes);
  if (!move.new_name.empty()) wait_until_in_sync(fleet, {move.new_name});
}

void list_pairs(const FleetCommand& command, FleetClient& fleet) {
  std::vector<std::string> names;
  for (const auto& [name, pair] : fleet.fetch_directory().pairs) names.push_back(name);
  print_pairs(fleet, names, command.is_json);
}

void list_pool(const FleetCommand& command, FleetClient& fleet) {
  std::vector<DirectoryNode> nodes;
  for (const auto& [name, node] : fleet.fetch_directory().nodes) {
    if (node.state != NodeState::kAssigned) nodes.push_back(node);
  }
  print_nodes(fleet, nodes, command.is_json);
}

void check_node_is_removable(FleetClient& fleet, const DirectoryNode& node) {
  if (!fleet.list_live_nodes({node}).empty()) {
    throw std::runtime_error(
        fmt::format("node \"{}\" is running; stop it with SIGTERM first", node.name));
  }
  if (node.state != NodeState::kAssigned) return;
  const auto record = fleet.fetch_record(node.pair_name);
  if (record && record->configuration.has_member(node.name)) {
    throw std::runtime_error(fmt::format(
        R"(node "{}" is a member of pair "{}" in epoch {}, and may hold the only copy of its )"
        "commits; remove it when another node has taken its role",
        node.name, node.pair_name, to_integer(record->configuration.epoch)));
  }
}

void remove_nodes(const FleetCommand& command, FleetClient& fleet) {
  fleet.update_directory([&](FleetDirectory& directory) {
    for (const std::string& name : command.names) {
      check_node_is_removable(fleet, directory.get_node(name));
      directory.nodes.erase(name);
    }
  });
}

void reinstate_nodes(const FleetCommand& command, FleetClient& fleet) {
  fleet.update_directory([&](FleetDirectory& directory) {
    for (const std::string& name : command.names) {
      const DirectoryNode node = directory.get_node(name);
      if (node.pair_name.empty()) {
        throw std::runtime_error(fmt::format("node \"{}\" has no former pair", name));
      }
      if (node.state == NodeState::kAssigned) continue;
      check_no_conflict(node, directory.list_pair_nodes(node.pair_name));
      reinstate_node(directory, node, node.pair_name);
    }
  });
}

std::vector<OptionDefinition> define_create_options(FleetCommand& command) {
  return {
      define_integer("spares", "0|1", "Spares per pair (default: 1)", command.spare_count, 0, 1),
      define_list("nodes", "NAME", "The pair's nodes (default: chosen from the pool)",
                  command.node_names)};
}

}  // namespace

void add_fleet_commands(CLI::App& parent) {
  const auto command = std::make_shared<FleetCommand>();
  const auto bind_command = [command](auto run_command) {
    return [command, run_command](const AdminOptions& options) {
      FleetClient fleet = create_fleet_client(options);
      run_command(*command, fleet);
    };
  };
  CLI::App& pair = *parent.add_subcommand("pair", "Manage the pairs of a fleet");
  CLI::App& pool = *parent.add_subcommand("pool", "Manage the nodes outside pairs");
  pair.require_subcommand(1);
  pool.require_subcommand(1);

  CLI::App& create = add_admin_command(pair, "create", "Create pairs from the nodes of the pool",
                                       define_create_options(*command), bind_command(create_pairs));
  create.add_option("NAME", command->names, "Name of each pair and of its database")->required();
  CLI::App& deletion = add_admin_command(pair, "delete", "Delete a pair; its nodes keep their data",
                                         {}, bind_command(release_pair_name));
  deletion.add_option("NAME", command->names, "Name of the pair")
      ->required()
      ->expected(1)
      ->allow_extra_args(false);
  CLI::App& renaming = add_admin_command(pair, "rename", "Rename a pair and its database", {},
                                         bind_command(release_pair_name));
  renaming.add_option("NAME", command->names, "The present name and the new one")
      ->required()
      ->expected(2)
      ->allow_extra_args(false);
  for (CLI::App* change : {&deletion, &renaming}) {
    change->add_flag("--force", command->is_forced, "End the pair's open sessions");
  }
  for (CLI::App* listing :
       {&create,
        &add_admin_command(pair, "list", "List each pair's nodes", {}, bind_command(list_pairs)),
        &add_admin_command(pool, "list", "List the unassigned and the retired nodes", {},
                           bind_command(list_pool))}) {
    listing->add_flag("--json", command->is_json, "Print JSON");
  }
  for (CLI::App* change :
       {&add_admin_command(pool, "remove", "Remove stopped nodes from the fleet", {},
                           bind_command(remove_nodes)),
        &add_admin_command(pool, "reinstate", "Return retired nodes to their former pairs", {},
                           bind_command(reinstate_nodes))}) {
    change->add_option("NAME", command->names, "Name of each node")->required();
  }
}

}  // namespace holdfast::cli
