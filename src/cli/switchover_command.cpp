#include "cli/switchover_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "cli/admin_command.h"
#include "node/admin_client.h"

namespace holdfast::cli {
namespace {

// A node answers after at most 5 s, also if no standby is admitted.
constexpr Duration kReplyTimeout = std::chrono::seconds(10);

// Exactly one field is set.
struct Selection {
  std::string pair_name;
  bool is_whole_fleet = false;
  std::string node_name;
  std::string machine;

  [[nodiscard]] bool is_evacuated(const DirectoryNode& node) const {
    return node.name == node_name || (!machine.empty() && node.machine == machine);
  }
};

std::vector<std::string> list_pair_names(const FleetDirectory& directory,
                                         const Selection& selection) {
  if (!selection.pair_name.empty()) {
    static_cast<void>(directory.get_pair(selection.pair_name));
    return {selection.pair_name};
  }
  const auto is_evacuated = [&](const auto& entry) { return selection.is_evacuated(entry.second); };
  if (!selection.is_whole_fleet && std::ranges::none_of(directory.nodes, is_evacuated)) {
    throw std::runtime_error(
        selection.machine.empty()
            ? fmt::format("the fleet has no node \"{}\"", selection.node_name)
            : fmt::format("the fleet has no machine \"{}\"", selection.machine));
  }
  std::vector<std::string> names;
  for (const auto& [name, pair] : directory.pairs) {
    if (selection.is_whole_fleet ||
        std::ranges::any_of(directory.list_pair_nodes(name), [&](const DirectoryNode& node) {
          return selection.is_evacuated(node);
        })) {
      names.push_back(name);
    }
  }
  return names;
}

// Returns the line to print. Throws std::runtime_error unless the pair ends up in sync, with a
// primary that `selection` accepts.
std::string switch_pair(const std::string& pair_name, const Selection& selection,
                        const FleetDirectory& directory, FleetClient& fleet, AdminClient& client) {
  const std::optional<VersionedConfiguration> record = fleet.fetch_record(pair_name);
  if (!record) throw std::runtime_error("the pair has no primary yet");
  const DirectoryNode& primary = directory.get_node(record->configuration.primary.node_name);
  if (selection.pair_name.empty() && !selection.is_whole_fleet &&
      !selection.is_evacuated(primary)) {
    return fmt::format("primary {} stays", primary.name);
  }
  if (const std::optional<Member>& standby = record->configuration.standby;
      standby && selection.is_evacuated(directory.get_node(standby->node_name))) {
    throw std::runtime_error(
        fmt::format("standby {} is on machine {} too", standby->node_name, selection.machine));
  }

  const AdminReply reply =
      client.send_request({pair_name, primary.peer_address, SwitchoverRequest{}}, kReplyTimeout);
  if (const auto* error = std::get_if<AdminError>(&reply)) throw std::runtime_error(error->message);
  const auto& result = std::get<SwitchoverReply>(reply);
  if (!result.standby_name) {
    throw std::runtime_error(
        fmt::format("{} is now the primary, but has admitted no standby, so commits wait",
                    result.primary_name));
  }
  return fmt::format("primary {} -> {}, standby {}, epoch {}, {:.1f} ms", primary.name,
                     result.primary_name, *result.standby_name, to_integer(result.epoch),
                     std::chrono::duration<double, std::milli>(result.duration).count());
}

// One pair at a time, so that the pairs do not lengthen each other's stalls through etcd or a disk.
void run_switchover(const AdminOptions& options, const Selection& selection) {
  FleetClient fleet = create_fleet_client(options);
  AdminClient client(options.cluster_secret, options.tls_directory);
  const FleetDirectory directory = fleet.fetch_directory();
  const std::vector<std::string> pair_names = list_pair_names(directory, selection);
  std::size_t failure_count = 0;
  for (const std::string& name : pair_names) {
    try {
      fmt::print("{}: {}\n", name, switch_pair(name, selection, directory, fleet, client));
      std::fflush(stdout);
    } catch (const EtcdUnavailableError&) {
      throw;
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "{}: {}\n", name, error.what());
      ++failure_count;
    }
  }
  if (failure_count > 0) {
    throw std::runtime_error(
        fmt::format("the switchover failed for {} of {} pairs", failure_count, pair_names.size()));
  }
}

}  // namespace

void add_switchover_command(CLI::App& parent) {
  const auto selection = std::make_shared<Selection>();
  CLI::App& command = add_admin_command(
      parent, "switchover", "Swap the primary and the standby; open transactions continue", {},
      [selection](const AdminOptions& options) { run_switchover(options, *selection); });
  CLI::App& group = *command.add_option_group("pairs", "Which pairs to switch");
  group.add_option("--pair", selection->pair_name, "This pair")->type_name("NAME");
  group.add_flag("--all", selection->is_whole_fleet, "Every pair")->disable_flag_override();
  group.add_option("--from-node", selection->node_name, "The pair whose primary is this node")
      ->type_name("NAME");
  group.add_option("--from-machine", selection->machine, "The pairs whose primary is on it")
      ->type_name("NAME");
  group.require_option(1);
}

}  // namespace holdfast::cli
