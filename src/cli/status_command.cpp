#include "cli/status_command.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "cli/admin_command.h"
#include "cli/fleet_status.h"
#include "cli/option_builders.h"
#include "cli/option_values.h"
#include "node/record_migration.h"

namespace holdfast::cli {
namespace {

constexpr Duration kEtcdTimeout = std::chrono::seconds(2);
constexpr Duration kWatchInterval = std::chrono::seconds(1);
constexpr Duration kWaitInterval = std::chrono::milliseconds(200);
constexpr const char* kClearScreen = "\x1b[H\x1b[2J";

struct StatusFlags {
  bool is_json = false;
  bool is_watching = false;
  std::optional<Duration> wait_timeout;
};

nlohmann::ordered_json fetch_summary(FleetClient& fleet, const FleetDirectory& directory) {
  std::vector<DirectoryNode> nodes;
  nodes.reserve(directory.nodes.size());
  for (const auto& [name, node] : directory.nodes) nodes.push_back(node);
  std::vector<nlohmann::json> documents = fleet.fetch_statuses(nodes);
  std::map<std::string, nlohmann::json> statuses;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    statuses[nodes[index].name] = std::move(documents[index]);
  }
  return summarize_fleet(directory, statuses);
}

std::string format_summary(const nlohmann::ordered_json& summary, const StatusFlags& flags) {
  return flags.is_json ? summary.dump(flags.is_watching ? -1 : 2) + '\n'
                       : format_fleet_table(summary);
}

bool can_commit(const nlohmann::ordered_json& pair) {
  return pair.at("in_sync") == true && pair.at("name_conflict") == false &&
         pair.at("unverified") == false;
}

std::vector<std::string> list_unready_pairs(const nlohmann::ordered_json& summary) {
  const auto is_ready = [](const nlohmann::ordered_json& node) { return node.at("ready") == true; };
  const auto is_voting = [](const auto& arbiter) { return arbiter.at("voting") == true; };
  std::vector<std::string> names;
  for (const nlohmann::ordered_json& pair : summary.at("pairs")) {
    const nlohmann::ordered_json& nodes = pair.at("nodes");
    const nlohmann::ordered_json& arbiters = pair.at("arbiters");
    if (!can_commit(pair) || !pair.at("pending_voters").empty() ||
        !std::all_of(nodes.begin(), nodes.end(), is_ready) ||
        !std::all_of(arbiters.begin(), arbiters.end(), is_voting)) {
      names.push_back(pair.at("name"));
    }
  }
  return names;
}

void check_pairs_can_commit(FleetClient& fleet, const nlohmann::ordered_json& summary) {
  std::vector<std::string> names = list_unmigrated_pairs(fleet);
  for (const nlohmann::ordered_json& pair : summary.at("pairs")) {
    if (!can_commit(pair)) names.push_back(pair.at("name"));
  }
  if (names.empty()) return;
  throw std::runtime_error(fmt::format("these pairs cannot commit: {}", fmt::join(names, ", ")));
}

void wait_until_ready(const AdminOptions& options, const StatusFlags& flags) {
  const auto deadline = std::chrono::steady_clock::now() + *flags.wait_timeout;
  FleetClient fleet = create_fleet_client(options);
  while (true) {
    const nlohmann::ordered_json summary = fetch_summary(fleet, fleet.fetch_directory());
    std::vector<std::string> unready_pairs = list_unready_pairs(summary);
    std::ranges::move(list_unmigrated_pairs(fleet), std::back_inserter(unready_pairs));
    if (unready_pairs.empty() || std::chrono::steady_clock::now() > deadline) {
      fmt::print("{}", format_summary(summary, flags));
      std::fflush(stdout);
      if (unready_pairs.empty()) return;
      throw std::runtime_error(fmt::format("these pairs have a node that is not ready after {}: {}",
                                           format_duration(*flags.wait_timeout),
                                           fmt::join(unready_pairs, ", ")));
    }
    std::this_thread::sleep_for(kWaitInterval);
  }
}

void print_status(const AdminOptions& options, const StatusFlags& flags) {
  FleetClient fleet = create_fleet_client(options, kEtcdTimeout);
  FleetDirectory directory = fleet.fetch_directory();
  const bool should_clear = flags.is_watching && !flags.is_json && isatty(STDOUT_FILENO) != 0;
  while (true) {
    const auto start_time = std::chrono::steady_clock::now();
    const nlohmann::ordered_json summary = fetch_summary(fleet, directory);
    fmt::print("{}{}", should_clear ? kClearScreen : "", format_summary(summary, flags));
    std::fflush(stdout);
    if (!flags.is_watching) {
      check_pairs_can_commit(fleet, summary);
      return;
    }
    std::this_thread::sleep_until(start_time + kWatchInterval);
    try {
      directory = fleet.fetch_directory();
    } catch (const EtcdUnavailableError& error) {
      spdlog::warn("{}; using the last directory", error.what());
    }
  }
}

}  // namespace

void add_status_command(CLI::App& parent) {
  const auto flags = std::make_shared<StatusFlags>();
  const OptionDefinition wait_option = define_scalar(
      "wait", "DURATION",
      "First wait until every node and arbiter of every pair is ready; fail after this time",
      flags->wait_timeout, parse_duration);
  CLI::App& command =
      add_admin_command(parent, "status", "Show the state of every pair and node", {wait_option},
                        [flags](const AdminOptions& options) {
                          (flags->wait_timeout ? wait_until_ready : print_status)(options, *flags);
                        });
  command.add_flag("--json", flags->is_json, "Print JSON");
  command.add_flag("--watch", flags->is_watching, "Repeat every second until interrupted")
      ->excludes("--wait");
}

}  // namespace holdfast::cli
