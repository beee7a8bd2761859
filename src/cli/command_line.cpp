#include "cli/command_line.h"

#include <fmt/format.h>
#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdlib>
#include <fstream>

#include "bench/benchmark.h"
#include "cli/archive_commands.h"
#include "cli/backup_commands.h"
#include "cli/bench_options.h"
#include "cli/certificates.h"
#include "cli/cluster_commands.h"
#include "cli/cluster_layout.h"
#include "cli/command.h"
#include "cli/database_commands.h"
#include "cli/directory_cache.h"
#include "cli/fleet_commands.h"
#include "cli/log_sink.h"
#include "cli/process.h"
#include "cli/recovery_commands.h"
#include "cli/reloader.h"
#include "cli/server_options.h"
#include "cli/site_commands.h"
#include "cli/status_command.h"
#include "cli/switchover_command.h"
#include "cli/upgrade_check_command.h"
#include "common/heap_limit.h"
#include "gateway/client_id_file.h"
#include "gateway/supervisor.h"
#include "io/termination_signals.h"
#include "io/text_file.h"
#include "io/tls_context.h"

namespace holdfast::cli {
namespace {

constexpr int kUsageExitStatus = 2;

void set_logger(std::shared_ptr<spdlog::logger> logger, spdlog::level::level_enum level) {
  // A closed log pipe must not stop a server.
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(std::move(logger));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %n %l: %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(level);
}

// Log lines are written by another thread, so that a slow disk or pipe never stalls an event loop.
void start_logging(const std::string& process_name, spdlog::level::level_enum level) {
  block_termination_signals();
  block_reload_signal();
  auto logger = spdlog::create_async_nb<CheckedErrorSink>(process_name);
  logger->set_error_handler([](const std::string&) {});  // The default one writes to the same file.
  set_logger(std::move(logger), level);
}

// Returns in each serving process.
void supervise_gateway(GatewayCommand& command,
                       const std::function<ReloadedOptions()>& read_options) {
  set_logger(spdlog::stderr_logger_st("supervisor"), command.log_level);
  // The files may be invalid at a crash, for example in the middle of their replacement.
  const GatewayOptions& options = command.options;
  pin_tls_context(options.tls_directory, TlsPurpose::kConnectToNode);
  pin_tls_context(options.tls_directory, TlsPurpose::kAcceptClients);
  pin_tls_context(options.etcd.tls_directory, TlsPurpose::kConnectToEtcd);
  pin_tls_context(options.application_tls_directory, TlsPurpose::kAcceptApplications);
  command.options.shared_state = &start_serving_process([&] {
    try {
      apply_reload(read_options);
    } catch (const std::exception& error) {
      spdlog::debug("{}", error.what());  // The serving process reports it.
    }
  });
  command.log_level = spdlog::get_level();
}

void run_command(const EtcdProxyCommand& command) { run_etcd_proxy(command.options); }

void run_command(const NodeCommand& command) {
  start_heap_monitor(command.options.replica.buffer_pool_size +
                     command.options.limits.total_memory_limit);
  run_node(command.options);
}

void run_command(const ArbiterCommand& command) { run_node(command.options); }

void run_command(const GatewayCommand& command) {
  GatewayOptions options = command.options;
  const ClientIdFile client_ids(command.directory_cache_file, *options.shared_state);
  options.client_ids = &client_ids;
  if (const std::filesystem::path& path = command.directory_cache_file; !path.empty()) {
    options.cached_directory = read_directory_cache(path);
    options.store_directory = std::bind_front(write_directory_cache, path);
  }
  const auto create_ready_file = [&] {
    if (!command.ready_file.empty()) write_private_file(command.ready_file, "");
  };
  // A failure must not interrupt the drain.
  const auto mark_ready_file = [&] { std::ofstream(command.ready_file) << kDrainingMark; };
  run_gateway(options, {.on_listening = create_ready_file, .on_draining = mark_ready_file});
}

// What the frame of a server command needs from its options.
struct ServerIdentity {
  std::string process_name;
  std::vector<SecretRing> secrets;
  std::function<void()> on_secrets_changed = [] {};
};

ServerIdentity get_identity(const EtcdProxyOptions& /*options*/) { return {"etcd-proxy"}; }
ServerIdentity get_identity(const GatewayOptions& options) {
  return {"gateway", {options.cluster_secret}};
}
ServerIdentity get_identity(const NodeOptions& options) {
  return {options.replica.node_name,
          {options.replica.cluster_secret, options.password},
          [&options] { options.derive_credentials(); }};
}

template <typename Command>
ReloadedOptions read_options(const CLI::App& server, const std::optional<std::string>& config_path,
                             const ServerIdentity& identity) {
  Command command;
  const std::vector<OptionDefinition> definitions = define_options(command);
  FlagValues values = apply_options(definitions, get_flag_values(server, definitions), config_path);
  return {std::move(values),
          [identity, secrets = get_identity(command.options).secrets, level = command.log_level] {
            for (std::size_t index = 0; index < secrets.size(); ++index)
              identity.secrets[index].set_values(secrets[index].list_accepted());
            identity.on_secrets_changed();
            spdlog::set_level(level);
          }};
}

template <typename Command>
void add_server_command(CLI::App& parent, const std::string& name, const std::string& description) {
  const auto command = std::make_shared<Command>();
  const auto config_path = std::make_shared<std::optional<std::string>>();
  const auto is_check = std::make_shared<bool>(false);
  const auto run_unless_check = [&parent, name, command, config_path, is_check] {
    if constexpr (std::is_same_v<Command, GatewayCommand>) {
      if (*is_check && is_upgrade_state_incompatible()) std::_Exit(kIncompatibleStateExitStatus);
      if (*is_check && is_upgrade_check()) check_gateway_start(command->options);
    }
    if (*is_check) return;
    const ServerIdentity identity = get_identity(command->options);
    const auto read_again = [&] {
      return read_options<Command>(*parent.get_subcommand(name), *config_path, identity);
    };
    FlagValues initial_values = read_again().values;
    if constexpr (std::is_same_v<Command, GatewayCommand>) supervise_gateway(*command, read_again);
    start_logging(identity.process_name, command->log_level);
    const Reloader reloader(std::move(initial_values), read_again);
    run_command(*command);
  };
  CLI::App& server = add_command(parent, name, description, define_options(*command),
                                 run_unless_check, [config_path] { return *config_path; });
  server.add_flag("--check", *is_check, "Only check the options and the files that they name");
  server.add_option("--config", *config_path)
      ->description("TOML file of options; --data-dir is the key data_dir. Flags override it")
      ->type_name("PATH");
}

void add_certificates_command(CLI::App& parent) {
  const auto request = std::make_shared<CertificateRequest>();
  CLI::App& certificates = *parent.add_subcommand("certificates", "Manage TLS certificates");
  certificates.require_subcommand(1);
  add_command(certificates, "create", "Create a TLS directory for each process; print the paths",
              define_options(*request), [request] {
                for (const auto& path : create_certificates(*request)) {
                  fmt::print("{}\n", path.string());
                }
              });
}

void add_bench_command(CLI::App& parent) {
  const auto options = std::make_shared<bench::BenchmarkOptions>();
  add_command(parent, "bench", "Run the booking workload against Holdfast or PostgreSQL",
              define_options(*options), [options] { bench::run_benchmark(*options); });
}

}  // namespace

int run_command_line(int argument_count, char** arguments) {
  CLI::App program("A SQL database whose open transactions survive the loss of the primary",
                   "holdfast");
  program.set_version_flag("--version", "holdfast " HOLDFAST_VERSION);
  program.require_subcommand(1);
  add_cluster_commands(program);
  add_server_command<NodeCommand>(program, "node", "Run one node of a fleet");
  add_server_command<ArbiterCommand>(program, "arbiter",
                                     "Run a node that votes for pairs, and holds no data");
  add_server_command<GatewayCommand>(program, "gateway", "Serve PostgreSQL connections");
  add_server_command<EtcdProxyCommand>(
      program, "etcd-proxy", "Let gateways read the fleet directory without access to etcd");
  add_certificates_command(program);
  add_status_command(program);
  add_switchover_command(program);
  add_recovery_commands(program);
  add_backup_commands(program);
  add_upgrade_check_command(program);
  add_archive_commands(program);
  add_site_commands(program);
  add_fleet_commands(program);
  add_database_commands(program);
  add_bench_command(program);
  try {
    raise_descriptor_limit();
    program.parse(argument_count, arguments);
    return EXIT_SUCCESS;
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitStatus;
  } catch (const std::exception& error) {
    // Keeps the logger alive until its thread has ended.
    const auto logger = spdlog::default_logger();
    spdlog::shutdown();
    fmt::print(stderr, "holdfast: {}\n", error.what());
    return EXIT_FAILURE;
  }
}

}  // namespace holdfast::cli
