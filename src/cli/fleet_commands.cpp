#include "cli/fleet_commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <ranges>

#include "cli/admin_command.h"
#include "cli/option_builders.h"
#include "cli/option_values.h"
#include "cli/pair_access.h"
#include "cli/pair_commands.h"
#include "fleet/placement.h"

namespace holdfast::cli {
namespace {

using Json = nlohmann::ordered_json;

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
    const DirectoryPair* pair = fleet.get_directory().find_pair(node.pair_id);
    const std::string pair_name = pair == nullptr ? "" : pair->name;
    rows.push_back({{"pair", pair_name},
                    {"pair_id", pair == nullptr ? Json() : Json(format_pair_id(node.pair_id))},
                    {"node", node.name},
                    {"state", state},
                    {"machine", node.machine},
                    {"zone", node.zone},
                    {"spare_host", node.is_spare_host},
                    {"status_address", node.status_address}});
    table += fmt::format(kRowFormat, pair_name, node.name, state, node.zone,
                         node.machine + (node.is_spare_host ? " (spare host)" : ""));
  }
  fmt::print("{}", is_json ? rows.dump(2) + '\n' : table);
}

void print_pairs(FleetClient& fleet, const std::vector<PairId>& pair_ids, bool is_json) {
  std::vector<DirectoryNode> nodes;
  for (const PairId pair_id : pair_ids) {
    for (const NodeRegistration& node : fleet.get_directory().list_data_nodes(pair_id)) {
      nodes.push_back({node, NodeState::kAssigned, pair_id});
    }
  }
  print_nodes(fleet, nodes, is_json);
}

void create_and_print_pairs(const FleetCommand& command, FleetClient& fleet) {
  print_pairs(fleet, create_pairs(command, fleet), command.is_json);
}

void list_pairs(const FleetCommand& command, FleetClient& fleet) {
  print_pairs(fleet, fleet.fetch_directory().list_pairs(), command.is_json);
}

void list_pool(const FleetCommand& command, FleetClient& fleet) {
  std::vector<DirectoryNode> nodes;
  for (const auto& [name, node] : fleet.fetch_directory().nodes) {
    if (node.state == NodeState::kUnassigned || node.state == NodeState::kRetired)
      nodes.push_back(node);
  }
  print_nodes(fleet, nodes, command.is_json);
}

void change_voters(PairAccess& pair, const VoterChange& change) {
  if (const auto error = pair.change_record(change)) {
    throw std::runtime_error(
        fmt::format("cannot change the voters of pair \"{}\": {}", pair.get_name(), *error));
  }
}

std::vector<PairId> list_pairs_of_voter(const FleetDirectory& directory,
                                        const std::string& node_name) {
  std::vector<PairId> pair_ids = directory.list_pairs();
  std::erase_if(pair_ids, [&](PairId pair_id) {
    return std::ranges::count(directory.pairs.at(pair_id).voters, node_name,
                              &DirectoryVoter::node_name) == 0;
  });
  return pair_ids;
}

// A voter that was down while etcd lost its data is not registered, and can still be removed.
void check_node_is_removable(const FleetCommand& command, FleetClient& fleet,
                             const std::string& name) {
  const FleetDirectory& directory = fleet.fetch_directory();
  const std::vector<PairId> pair_ids = list_pairs_of_voter(directory, name);
  if ((pair_ids.empty() || directory.nodes.contains(name)) &&
      !fleet.list_live_nodes({directory.get_node(name)}).empty()) {
    throw std::runtime_error(
        fmt::format("node \"{}\" is running; stop it with SIGTERM first", name));
  }
  for (const PairId pair_id : pair_ids) {
    const Configuration record = PairAccess(command.options, fleet, pair_id).fetch_record();
    if (record.has_member(name)) {
      throw std::runtime_error(fmt::format(
          R"(node "{}" is a member of pair "{}" in epoch {}, and may hold the only copy of its )"
          "commits; remove it when another node has taken its role",
          name, record.name, to_integer(record.epoch)));
    }
  }
}

void remove_nodes(const FleetCommand& command, FleetClient& fleet) {
  for (const std::string& name : command.names) check_node_is_removable(command, fleet, name);
  for (const std::string& name : command.names) {
    for (const PairId pair_id : list_pairs_of_voter(fleet.fetch_directory(), name)) {
      PairAccess pair(command.options, fleet, pair_id);
      change_voters(pair, {.removed_node_names = {name}});
    }
    fleet.update_directory([&](FleetDirectory& directory) { directory.nodes.erase(name); });
  }
}

void reinstate_nodes(const FleetCommand& command, FleetClient& fleet) {
  for (const std::string& name : command.names) {
    const DirectoryNode node = fleet.fetch_directory().get_node(name);
    if (fleet.get_directory().find_pair(node.pair_id) == nullptr) {
      throw std::runtime_error(fmt::format("node \"{}\" has no former pair", name));
    }
    if (node.state == NodeState::kAssigned) continue;
    PairAccess pair(command.options, fleet, node.pair_id);
    check_no_conflict(node, pair.get_data_nodes());
    change_voters(pair, {.added_voters = {{node.name, node.peer_address}}});
  }
}

std::vector<OptionDefinition> define_create_options(FleetCommand& command) {
  return {
      define_integer("spares", "0|1", "Spares per pair (default: 1)", command.spare_count, 0, 1),
      define_list("nodes", "NAME", "The pair's nodes (default: chosen from the pool)",
                  command.node_names),
      define_scalar("replica_of", "ADDRESS", "The peer_address of a node of the pair to replicate",
                    command.source_address, [](const std::string& text) {
                      if (text.empty()) throw std::invalid_argument("the address is empty");
                      return text;
                    })};
}

}  // namespace

void add_fleet_commands(CLI::App& parent) {
  const auto command = std::make_shared<FleetCommand>();
  const auto bind_command = [command](auto run_command) {
    return [command, run_command](const AdminOptions& options) {
      FleetClient fleet = create_fleet_client(options);
      command->options = options;
      run_command(*command, fleet);
    };
  };
  CLI::App& pair = *parent.add_subcommand("pair", "Manage the pairs of a fleet");
  CLI::App& pool = *parent.add_subcommand("pool", "Manage the nodes outside pairs");
  pair.require_subcommand(1);
  pool.require_subcommand(1);

  CLI::App& create =
      add_admin_command(pair, "create", "Create pairs from the nodes of the pool",
                        define_create_options(*command), bind_command(create_and_print_pairs));
  create.add_option("NAME", command->names, "Name of each pair and of its database")->required();
  CLI::App& deletion = add_admin_command(pair, "delete", "Delete a pair; its nodes keep their data",
                                         {}, bind_command(delete_pair));
  deletion.add_option("NAME", command->names, "Name of the pair")
      ->required()
      ->expected(1)
      ->allow_extra_args(false);
  CLI::App& renaming = add_admin_command(pair, "rename", "Rename a pair and its database", {},
                                         bind_command(rename_pair));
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
