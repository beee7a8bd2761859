#include "cli/cluster_commands.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <limits>

#include "cli/archive_commands.h"
#include "cli/cluster_control.h"
#include "cli/cluster_status.h"
#include "cli/option_builders.h"

namespace holdfast::cli {
namespace {

std::vector<OptionDefinition> define_start_options(ClusterStartFlags& flags) {
  constexpr std::uint64_t kMaxPairCount = 1024;
  constexpr std::uint64_t kMaxGatewayCount = 256;
  const ClusterOptions defaults;
  return {
      define_integer("port", "PORT",
                     append_default("PostgreSQL port; other ports follow it", defaults.port),
                     flags.port, 1, std::numeric_limits<std::uint16_t>::max()),
      define_integer("pairs", "COUNT", append_default("Number of pairs", defaults.pair_count),
                     flags.pair_count, 1, kMaxPairCount),
      define_scalar("database", "NAME", "Join the pairs into one database", flags.database_name,
                    parse_name),
      define_integer("spares", "0|1", append_default("Spares per pair", defaults.spare_count),
                     flags.spare_count, 0, 1),
      define_integer("gateways", "COUNT",
                     append_default("Gateway processes on the port", defaults.gateway_count),
                     flags.gateway_count, 1, kMaxGatewayCount),
      define_list("restore", "[PAIR=]PATH", "Create the cluster from one backup for each pair",
                  flags.backups),
      define_path("replica_of", "Create the cluster as a replica of the one in this directory",
                  flags.source_directory),
      define_scalar("from_archive", "URL", "Create the cluster from this archive",
                    flags.archive_location.url, parse_archive_url),
      define_key_file(flags.archive_location),
      define_s3_config_file(flags.archive_location),
      define_list("source", "[PAIR=]SOURCE", "The archived pairs to restore (default: all)",
                  flags.archive_sources),
      define_target_time(flags.restore_target),
      define_target_lsn(flags.restore_target),
      define_target_name(flags.restore_target),
      define_timeline(flags.restore_target),
      define_integer("pool_nodes", "COUNT",
                     append_default("Unassigned nodes, for new pairs and as replacements",
                                    defaults.pool_node_count),
                     flags.pool_node_count, 0, kMaxPairCount),
      define_scalar("buffer_pool", "SIZE",
                    append_default("Memory for cached pages on each node",
                                   format_size(defaults.buffer_pool_size)),
                    flags.buffer_pool_size, parse_buffer_pool_size),
  };
}

struct ClusterCommand {
  std::filesystem::path directory;
  ClusterStartFlags start_flags;
  bool is_json = false;
};

void print_uris(const std::vector<std::string>& uris) {
  for (const std::string& uri : uris) fmt::print("{}\n", uri);
}

void print_cluster_status(const ClusterCommand& command) {
  spdlog::set_level(spdlog::level::err);
  const ClusterLayout layout = ClusterLayout::open_existing(command.directory);
  HttpClient client(layout.load_status_tls_context());
  const ClusterStatus status = fetch_cluster_status(layout, client);
  fmt::print("{}", command.is_json ? format_status_json(layout, status)
                                   : format_status_table(layout, status));
}

}  // namespace

void add_cluster_commands(CLI::App& parent) {
  const auto command = std::make_shared<ClusterCommand>();
  const OptionDefinition directory_option =
      mark_required(define_path("data_dir", "Directory of the cluster", command->directory));
  std::vector<OptionDefinition> start_options = define_start_options(command->start_flags);
  start_options.insert(start_options.begin(), directory_option);

  CLI::App& cluster = *parent.add_subcommand("cluster", "Manage a whole cluster on this machine");
  cluster.require_subcommand(1);
  add_command(cluster, "start",
              "Create a cluster, or start its processes that are down; print its URIs",
              std::move(start_options),
              [command] { print_uris(start_cluster(command->directory, command->start_flags)); })
      .add_flag("--tls", command->start_flags.has_tls,
                "Use TLS on every connection, not only on those to etcd");
  add_command(cluster, "status", "Show the role of each node", {directory_option}, [command] {
    print_cluster_status(*command);
  }).add_flag("--json", command->is_json, "Print JSON, which includes the URIs");
  add_command(cluster, "stop", "Stop every process of the cluster", {directory_option},
              [command] { stop_cluster(command->directory); });
}

}  // namespace holdfast::cli
