#include "cli/admin_command.h"

#include <fmt/core.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "cli/cluster_layout.h"
#include "cli/option_builders.h"
#include "cli/option_values.h"

namespace holdfast::cli {
namespace {

struct AdminCommand {
  AdminOptions options;
  std::optional<std::string> config_path;
  std::optional<std::string> cluster_directory;
};

}  // namespace

CLI::App& add_admin_command(CLI::App& parent, const std::string& name,
                            const std::string& description,
                            std::vector<OptionDefinition> definitions,
                            std::function<void(const AdminOptions&)> run_command) {
  const auto state = std::make_shared<AdminCommand>();
  std::ranges::move(define_options(state->options), std::back_inserter(definitions));
  const auto get_config_path = [state]() -> std::optional<std::filesystem::path> {
    if (state->cluster_directory) {
      return ClusterLayout::open_existing(*state->cluster_directory).get_admin_config_path();
    }
    const char* default_path = std::getenv("HOLDFAST_CONFIG");
    if (state->config_path || default_path == nullptr) return state->config_path;
    return default_path;
  };
  const auto run_with_options = [state, run_command = std::move(run_command)] {
    // Standard output is for results.
    spdlog::set_default_logger(
        std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_sink_mt>()));
    spdlog::set_pattern("holdfast: %v");
    run_command(state->options);
  };
  CLI::App& command = add_command(parent, name, description, std::move(definitions),
                                  run_with_options, get_config_path);
  CLI::Option* config_option =
      command
          .add_option("--config", state->config_path,
                      "TOML file of options (default: $HOLDFAST_CONFIG). Flags override it")
          ->type_name("PATH");
  command
      .add_option("--data-dir", state->cluster_directory,
                  "Directory of a local cluster, which supplies the required options")
      ->type_name("PATH")
      ->excludes(config_option);
  return command;
}

OptionDefinition define_pair_option(std::string& pair_name) {
  return define_scalar("pair", "NAME",
                       "The pair's name or id; may be omitted if the fleet has only one", pair_name,
                       std::identity());
}

PairId select_pair(const FleetDirectory& directory, const std::string& pair_name) {
  if (!pair_name.empty()) return directory.resolve_pair_name(pair_name);
  const std::vector<PairId> pair_ids = directory.list_pairs();
  if (pair_ids.size() != 1) {
    throw std::runtime_error(
        fmt::format("the fleet has {} pairs; choose one with --pair", pair_ids.size()));
  }
  return pair_ids.front();
}

}  // namespace holdfast::cli
