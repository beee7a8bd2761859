#include "cli/pair_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "archive/remaining_log.h"
#include "cli/archive_drain.h"
#include "cli/option_values.h"
#include "cli/pair_access.h"
#include "cli/site_commands.h"
#include "coordination/directory_records.h"
#include "fleet/placement.h"

namespace holdfast::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kCreationTimeout{60};
constexpr std::chrono::seconds kProgressInterval{10};
// A node corrects its entry in the directory every second.
constexpr std::chrono::seconds kRegistrationTimeout{5};
// It exceeds the gateways' poll interval, so that they know a change after one pause.
constexpr Duration kPause = 2 * kDirectoryPollInterval;

// Returns nothing once the pair is in sync and its reachable voters have a vote, or if it waits for
// the operator, as after grouping nodes with data.
std::optional<std::string> describe_wait(FleetClient& fleet, PairId pair_id) {
  const std::string& name = fleet.get_directory().pairs.at(pair_id).name;
  const std::vector<DirectoryNode> nodes = fleet.get_directory().list_data_nodes(pair_id);
  const std::vector<nlohmann::json> statuses = fleet.fetch_statuses(nodes);
  const auto lacks_vote = [](const nlohmann::json& voter) {
    return voter.at("reachable") == true && voter.at("continuous") == false;
  };
  std::string activities;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const nlohmann::json& status = statuses[index];
    const std::string activity = status.is_object() ? status.at("activity") : "no answer";
    activities += fmt::format("\n  {} of pair {}: {}", nodes[index].name, name, activity);
    if (!status.is_object() || status.at("pair_id") != format_pair_id(pair_id) ||
        status.at("pair") != name)
      continue;
    const nlohmann::json& voters = status.at("voters");
    if (status.at("in_sync") == true && std::none_of(voters.begin(), voters.end(), lacks_vote))
      return std::nullopt;
    if (status.at("needs_operator") == true) {
      fmt::print(stderr, "holdfast: pair {} does not serve yet. Node {} reports: {}\n", name,
                 nodes[index].name, activity);
      return std::nullopt;
    }
  }
  return activities;
}

void wait_until_in_sync(FleetClient& fleet, std::vector<PairId> pair_ids) {
  const auto deadline = Clock::now() + kCreationTimeout;
  for (auto progress_time = Clock::now() + kProgressInterval;;) {
    std::this_thread::sleep_for(kPause);
    std::string activities;
    std::erase_if(pair_ids, [&](PairId pair_id) {
      const std::optional<std::string> wait = describe_wait(fleet, pair_id);
      activities += wait.value_or("");
      return !wait;
    });
    if (pair_ids.empty()) return;
    if (Clock::now() > deadline) {
      throw std::runtime_error(
          fmt::format("the directory was changed, but these pairs are not in sync after {} s:{}",
                      kCreationTimeout.count(), activities));
    }
    if (Clock::now() > progress_time) {
      fmt::print(stderr, "waiting for the nodes:{}\n", activities);
      progress_time += kProgressInterval;
    }
  }
}

// A node that has just started may not be registered yet. If it holds a restored backup, its entry
// may still name its former pair.
void wait_for_registration(FleetClient& fleet, const std::vector<std::string>& node_names) {
  const auto is_registered = [&](const std::string& name) {
    const auto& nodes = fleet.fetch_directory().nodes;
    const auto entry = nodes.find(name);
    return entry != nodes.end() &&
           (entry->second.state != NodeState::kRetired || entry->second.pair_id == PairId{});
  };
  const auto deadline = Clock::now() + kRegistrationTimeout;
  while (!std::ranges::all_of(node_names, is_registered) && Clock::now() < deadline) {
    std::this_thread::sleep_for(kDirectoryPollInterval);
  }
}

// Repeating `pair create --nodes` is harmless, also after the nodes have rebuilt the directory.
std::optional<PairId> find_existing_pair(const FleetDirectory& directory,
                                         const FleetCommand& command) {
  for (const PairId pair_id : directory.list_pairs_named(command.names.front())) {
    const auto is_of_pair = [&](const std::string& name) {
      return directory.get_node(name).pair_id == pair_id;
    };
    if (!command.node_names.empty() && std::ranges::all_of(command.node_names, is_of_pair))
      return pair_id;
  }
  return std::nullopt;
}

// Sessions are on the primary and survive on its mirror.
void check_pair_is_unused(FleetClient& fleet, const PairAccess& pair, const Configuration& record) {
  const std::vector<DirectoryNode>& nodes = pair.get_data_nodes();
  const std::vector<nlohmann::json> statuses =
      fleet.fetch_statuses(nodes, FleetClient::kLivenessTimeout);
  std::optional<std::string> doubt;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const nlohmann::json& status = statuses[index];
    if (!status.is_object()) {
      if (record.epoch == Epoch{} || record.has_member(nodes[index].name)) {
        doubt = fmt::format("node {} does not answer", nodes[index].name);
      }
    } else if (const std::uint64_t count = status.at("engine").at("session_count");
               (status.at("role") == "primary" || status.at("role") == "standby") && count > 0) {
      throw std::runtime_error(
          fmt::format("pair \"{}\" has {} open sessions; close them, or end them with --force",
                      pair.get_name(), count));
    } else if (status.at("epoch") > record.epoch) {
      doubt = "its members are changing";
    }
  }
  if (doubt) {
    throw std::runtime_error(fmt::format(
        "pair \"{}\" may have open sessions, because {}; retry, or end them with --force",
        pair.get_name(), *doubt));
  }
}

}  // namespace

std::vector<PairId> create_pairs(const FleetCommand& command, FleetClient& fleet) {
  if (!command.node_names.empty() && (command.names.size() > 1 || command.spare_count)) {
    throw std::runtime_error("--nodes lists every node of one pair; give one name and no --spares");
  }
  const bool is_replica = !command.source_address.empty();
  if (is_replica) {
    if (command.names.size() > 1) throw std::runtime_error("--replica-of needs exactly one name");
    // An interrupted command is continued.
    if (const auto ids = fleet.fetch_directory().list_pairs_named(command.names.front());
        !ids.empty()) {
      attach_replica(command.options, fleet, ids.front(), command.source_address);
      return ids;
    }
    fetch_source_record(command.options, command.source_address, {});
  }
  std::vector<PairId> pair_ids;
  for (const std::string& name : command.names) {
    parse_name(name);
    pair_ids.push_back(generate_pair_id());
  }
  wait_for_registration(fleet, command.node_names);
  if (const std::optional<PairId> pair_id = find_existing_pair(fleet.fetch_directory(), command)) {
    fmt::print(stderr, "holdfast: pair {} already exists with these nodes\n",
               command.names.front());
    return {*pair_id};
  }
  const NodeNames live_nodes = fleet.list_live_nodes(fleet.fetch_directory().list_nodes());
  fleet.update_directory([&](FleetDirectory& directory) {
    // A write whose answer was lost may have taken effect.
    if (directory.pairs.contains(pair_ids.front())) return;
    for (std::size_t index = 0; index < pair_ids.size(); ++index) {
      const std::string& name = command.names[index];
      create_pair(
          directory, pair_ids[index], name,
          command.node_names.empty()
              ? choose_data_nodes(directory, name, command.spare_count.value_or(1), live_nodes)
              : command.node_names,
          live_nodes);
      directory.pairs.at(pair_ids[index]).is_replica = is_replica;
    }
  });
  if (is_replica) {
    attach_replica(command.options, fleet, pair_ids.front(), command.source_address);
  } else {
    wait_until_in_sync(fleet, pair_ids);
  }
  return pair_ids;
}

void rename_pair(const FleetCommand& command, FleetClient& fleet) {
  const std::string new_name = parse_name(command.names.back());
  PairAccess pair(command.options, fleet,
                  fleet.fetch_directory().resolve_pair_name(command.names.front()));
  check_name_is_free(fleet.get_directory(), new_name);
  const Configuration record = pair.fetch_record();
  if (!command.is_forced) check_pair_is_unused(fleet, pair, record);
  if (const auto error =
          pair.change_record(PairRename{new_name, get_successor(record.name_version)})) {
    throw std::runtime_error(
        fmt::format("the rename is not confirmed: {}; see `holdfast pair list`", *error));
  }
  if (const std::string& name = fleet.get_directory().pairs.at(pair.get_id()).name;
      name != new_name) {
    throw std::runtime_error(fmt::format("another command has renamed the pair to \"{}\"", name));
  }
  wait_until_in_sync(fleet, {pair.get_id()});
}

// A pair that is created from its nodes again has another id, and so cannot rejoin.
void check_pair_is_in_no_database(const FleetDirectory& directory, const PairAccess& pair) {
  for (const auto& [name, pair_ids] : directory.list_databases()) {
    if (std::ranges::count(directory.databases.at(name).list_active_pairs(), pair.get_id()) == 0)
      continue;
    throw std::runtime_error(
        fmt::format("pair \"{}\" is part of database \"{}\"; see `holdfast database drain-pair`, "
                    "or end that database for good with --force",
                    pair.get_name(), name));
  }
}

void delete_pair(const FleetCommand& command, FleetClient& fleet) {
  PairAccess pair(command.options, fleet,
                  fleet.fetch_directory().resolve_pair_name(command.names.front()));
  const Configuration record = pair.fetch_record();
  if (!command.is_forced) {
    check_pair_is_in_no_database(fleet.get_directory(), pair);
    check_pair_is_unused(fleet, pair, record);
  }
  drain_archive(fleet, pair, record,
                command.is_forced ? DrainFailure::kWarn : DrainFailure::kThrow);
  const std::optional<std::string> error = pair.change_record(PairDeletion{});
  if (!error) {
    const auto is_archiving = [](const nlohmann::json& status) {
      return status.is_object() && status.at("activity") == archive::kRemainingLogActivity;
    };
    do {
      std::this_thread::sleep_for(kPause);
    } while (record.archive &&
             std::ranges::any_of(fleet.fetch_statuses(pair.get_data_nodes()), is_archiving));
    return;
  }

  const Configuration deletion = make_forced_deletion(record);
  fleet.update_directory([&](FleetDirectory& directory) { publish_record(directory, deletion); });
  pair.send_to_nodes(pair.get_voters(), InstallRecordRequest{deletion});
  throw std::runtime_error(
      fmt::format("the deletion of pair \"{}\" is pending, because {}. Its name is free, and its "
                  "nodes stop when "
                  "they learn of the deletion. Until then, a restore of etcd may undo it",
                  pair.get_name(), *error));
}

}  // namespace holdfast::cli
