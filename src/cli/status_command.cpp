#include "cli/status_command.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "cli/admin_command.h"
#include "cli/fleet_status.h"

namespace holdfast::cli {
namespace {

constexpr Duration kEtcdTimeout = std::chrono::seconds(2);
constexpr Duration kWatchInterval = std::chrono::seconds(1);
constexpr const char* kClearScreen = "\x1b[H\x1b[2J";

struct StatusFlags {
  bool is_json = false;
  bool is_watching = false;
};

std::string fetch_output(FleetClient& fleet, const FleetDirectory& directory, StatusFlags flags) {
  std::vector<DirectoryNode> nodes;
  nodes.reserve(directory.nodes.size());
  for (const auto& [name, node] : directory.nodes) nodes.push_back(node);
  std::vector<nlohmann::json> documents = fleet.fetch_statuses(nodes);
  std::map<std::string, nlohmann::json> statuses;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    statuses[nodes[index].name] = std::move(documents[index]);
  }
  const nlohmann::ordered_json summary = summarize_fleet(directory, statuses);
  return flags.is_json ? summary.dump(flags.is_watching ? -1 : 2) + '\n'
                       : format_fleet_table(summary);
}

void print_status(const AdminOptions& options, StatusFlags flags) {
  FleetClient fleet = create_fleet_client(options, kEtcdTimeout);
  FleetDirectory directory = fleet.fetch_directory();
  const bool should_clear = flags.is_watching && !flags.is_json && isatty(STDOUT_FILENO) != 0;
  while (true) {
    const auto start_time = std::chrono::steady_clock::now();
    fmt::print("{}{}", should_clear ? kClearScreen : "", fetch_output(fleet, directory, flags));
    std::fflush(stdout);
    if (!flags.is_watching) return;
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
  CLI::App& command =
      add_admin_command(parent, "status", "Show the state of every pair and node", {},
                        [flags](const AdminOptions& options) { print_status(options, *flags); });
  command.add_flag("--json", flags->is_json, "Print JSON");
  command.add_flag("--watch", flags->is_watching, "Repeat every second until interrupted");
}

}  // namespace holdfast::cli
