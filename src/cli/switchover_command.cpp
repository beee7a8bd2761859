#include "cli/switchover_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "cli/admin_command.h"
#include "cli/pair_access.h"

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

std::vector<PairId> list_selected_pairs(const FleetDirectory& directory,
                                        const Selection& selection) {
  if (!selection.pair_name.empty()) return {directory.resolve_pair_name(selection.pair_name)};
  const auto is_evacuated = [&](const auto& entry) { return selection.is_evacuated(entry.second); };
  if (!selection.is_whole_fleet && std::ranges::none_of(directory.nodes, is_evacuated)) {
    throw std::runtime_error(
        selection.machine.empty()
            ? fmt::format("the fleet has no node \"{}\"", selection.node_name)
            : fmt::format("the fleet has no machine \"{}\"", selection.machine));
  }
  std::vector<PairId> pair_ids;
  for (const PairId pair_id : directory.list_pairs()) {
    if (selection.is_whole_fleet ||
        std::ranges::any_of(directory.list_data_nodes(pair_id), [&](const DirectoryNode& node) {
          return selection.is_evacuated(node);
        })) {
      pair_ids.push_back(pair_id);
    }
  }
  return pair_ids;
}

// Returns the line to print. Throws std::runtime_error unless the pair ends up in sync, with a
// primary that `selection` accepts.
std::string switch_pair(PairAccess& pair, const Selection& selection,
                        const FleetDirectory& directory) {
  const ReplicaStatus status = pair.wait_for_primary();
  const DirectoryNode& primary = directory.get_node(*status.primary_name);
  if (selection.pair_name.empty() && !selection.is_whole_fleet &&
      !selection.is_evacuated(primary)) {
    return fmt::format("primary {} stays", primary.name);
  }
  if (status.standby_name && selection.is_evacuated(directory.get_node(*status.standby_name))) {
    throw std::runtime_error(
        fmt::format("standby {} is on machine {} too", *status.standby_name, selection.machine));
  }

  const AdminReply reply =
      pair.send_request(primary.peer_address, SwitchoverRequest{}, kReplyTimeout);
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

// One pair at a time, so that the pairs do not lengthen each other's stalls through a shared voter
// or disk.
void run_switchover(const AdminOptions& options, const Selection& selection) {
  FleetClient fleet = create_fleet_client(options);
  const FleetDirectory directory = fleet.fetch_directory();
  const std::vector<PairId> pair_ids = list_selected_pairs(directory, selection);
  std::size_t failure_count = 0;
  for (const PairId pair_id : pair_ids) {
    PairAccess pair(options, fleet, pair_id);
    try {
      fmt::print("{}: {}\n", pair.get_name(), switch_pair(pair, selection, directory));
      std::fflush(stdout);
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "{}: {}\n", pair.get_name(), error.what());
      ++failure_count;
    }
  }
  if (failure_count > 0) {
    throw std::runtime_error(
        fmt::format("the switchover failed for {} of {} pairs", failure_count, pair_ids.size()));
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
