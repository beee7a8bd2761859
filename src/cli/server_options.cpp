#include "cli/server_options.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "cli/option_builders.h"
#include "cli/option_values.h"
#include "cli/tls_options.h"
#include "io/host_names.h"
#include "io/socket_address.h"

namespace holdfast::cli {
namespace {

constexpr std::size_t kMinClusterSecretSize = 16;
constexpr std::uint64_t kMinSize = std::uint64_t{1} << 20;

OptionDefinition define_address(const std::string& key, const std::string& description,
                                std::string& target, const std::filesystem::path& tls_directory) {
  return define_scalar(
      key, "HOST:PORT", description, target,
      [&tls_directory](const std::string& text) { return parse_address(text, tls_directory); });
}

// A node publishes its addresses in the fleet directory, so other machines must be able to use
// them. Debian's /etc/hosts often maps a machine's own name to 127.0.1.1.
OptionDefinition define_node_address(const std::string& key, const std::string& description,
                                     std::string& target, const NodeOptions& node) {
  const auto parse_published_address = [&node](const std::string& text) {
    // An endpoint of etcd that has not been resolved is no evidence of another machine.
    const auto is_loopback = [](const std::string& address) {
      return has_host_name(address) || SocketAddress(address).is_loopback();
    };
    std::string address = parse_address(text, node.tls_directory);
    if (SocketAddress(address).is_wildcard() ||
        (is_loopback(address) && !std::ranges::all_of(node.etcd.endpoints, is_loopback))) {
      throw std::invalid_argument(
          fmt::format("other machines cannot connect to {}{}; use this machine's address on their "
                      "network",
                      address, address == text ? "" : fmt::format(", to which {} resolves", text)));
    }
    return address;
  };
  return mark_required(
      define_scalar(key, "HOST:PORT", description, target, parse_published_address));
}

OptionDefinition define_size(const std::string& key, const std::string& description,
                             std::uint64_t& target) {
  return define_scalar(key, "SIZE", append_default(description, format_size(target)), target,
                       [](const std::string& text) { return parse_size(text, kMinSize); });
}

OptionDefinition define_cluster_secret(SecretRing& target) {
  return define_secret("cluster_secret_file", "the secret that all nodes and gateways share",
                       target, kMinClusterSecretSize);
}

OptionDefinition define_etcd_endpoints(EtcdOptions& etcd) {
  OptionDefinition definition = mark_required(define_list(
      "etcd_endpoints", "HOST:PORT", "Client address of each etcd member", etcd.endpoints,
      [&](const std::string& text) { return parse_etcd_endpoint(text, etcd.tls_directory); }));
  definition.check_values = [&etcd] {
    if (std::ranges::all_of(etcd.endpoints, has_host_name)) {
      throw std::invalid_argument(
          fmt::format("cannot resolve any endpoint: {}", fmt::join(etcd.endpoints, ", ")));
    }
  };
  return definition;
}

spdlog::level::level_enum parse_log_level(const std::string& text) {
  if (text != "debug" && text != "info" && text != "warning" && text != "error") {
    throw std::invalid_argument(
        fmt::format("\"{}\" is not a log level; expected debug, info, warning or error", text));
  }
  return spdlog::level::from_str(text);
}

OptionDefinition define_log_level(spdlog::level::level_enum& target) {
  return define_scalar(
      "log_level", "LEVEL",
      append_default("debug, info, warning or error", spdlog::level::to_string_view(target)),
      target, parse_log_level);
}

// Labels are compared exactly, so a stray space would make one zone count as two.
std::string parse_label(const std::string& text) {
  if (absl::StripAsciiWhitespace(text).size() != text.size()) {
    throw std::invalid_argument(fmt::format("\"{}\" starts or ends with a space; remove it", text));
  }
  return text;
}

// The options that `holdfast node` and `holdfast arbiter` share.
std::vector<OptionDefinition> define_voter_options(NodeOptions& node) {
  ReplicaOptions& replica = node.replica;
  return {
      mark_required(
          define_name("name", "Name of this node, unique in the fleet", replica.node_name)),
      mark_required(
          define_path("data_dir", "Data directory; created if missing", node.data_directory)),
      define_tls_directory(CertificateRole::kNode, node.tls_directory, {&node.etcd.tls_directory}),
      define_etcd_tls_directory(node.etcd.tls_directory),
      define_etcd_endpoints(node.etcd),
      define_duration("etcd_timeout", "Initial limit for one request to etcd",
                      node.etcd.request_timeout),
      define_node_address("peer_address", "Listen address for the other nodes",
                          replica.peer_address, node),
      define_node_address("status_address", "Listen address for status, metrics and health",
                          node.status_address, node),
      define_scalar("machine", "TEXT", "This node's machine (default: the host name)", node.machine,
                    parse_label),
      define_scalar("zone", "TEXT", "The machine's failure zone (default: none)", node.zone,
                    parse_label),
      define_cluster_secret(replica.cluster_secret),
      define_path("runtime_directory",
                  append_default("Directory in a tmpfs, by which the node detects a reboot",
                                 node.runtime_directory.string()),
                  node.runtime_directory),
      define_duration("failure_timeout", "Silence after which a member is replaced",
                      replica.failure_timeout),
      define_duration("progress_interval", "How often arbiters and etcd store the last commit",
                      replica.progress_interval),
  };
}

}  // namespace

std::vector<OptionDefinition> define_options(ArbiterCommand& command) {
  std::vector<OptionDefinition> definitions = define_voter_options(command.options);
  definitions.push_back(define_log_level(command.log_level));
  return definitions;
}

std::vector<OptionDefinition> define_options(NodeCommand& command) {
  NodeOptions& node = command.options;
  ReplicaOptions& replica = node.replica;
  std::vector<OptionDefinition> definitions = define_voter_options(node);
  definitions.insert(std::ranges::find(definitions, "peer_address", &OptionDefinition::key),
                     define_node_address("client_address", "Listen address for gateways",
                                         replica.client_address, node));
  const std::vector<OptionDefinition> data_definitions = {
      define_path("hardware_id_file",
                  append_default("File that differs in a clone of the machine",
                                 node.hardware_id_file.string()),
                  node.hardware_id_file),
      define_boolean("spare_host", "Whether the machine is meant for spares", node.is_spare_host),
      define_integer("machine_capacity", "COUNT",
                     "Members that the machine can sustain (default: by its cores and memory)",
                     node.machine_capacity, 1, UINT16_MAX),
      define_duration("replacement_delay", "Absence after which the pool replaces a node",
                      node.replacement_delay),
      define_name("user", append_default("Database user", node.user), node.user),
      define_secret("password_file", "the user's password", node.password, 1),
      define_scalar(
          "buffer_pool", "SIZE",
          append_default("Memory for cached pages", format_size(replica.buffer_pool_size)),
          replica.buffer_pool_size, parse_buffer_pool_size),
      define_boolean("residency_hints", "Whether followers cache the pages that this node reads",
                     replica.sends_residency_hints),
      define_size("statement_memory_limit", "Memory for one statement",
                  node.limits.statement_memory_limit),
      define_size("transaction_memory_limit", "Memory for the undo and locks of one transaction",
                  node.limits.transaction_memory_limit),
      define_size("total_memory_limit", "Memory for all sessions, apart from the buffer pool",
                  node.limits.total_memory_limit),
      define_size("temporary_file_limit",
                  "Disk space for the sorts and hash tables of all statements",
                  node.limits.temporary_file_limit),
      define_integer("max_sessions", "COUNT",
                     append_default("Limit on open sessions", node.limits.max_session_count),
                     node.limits.max_session_count, 1, kMaxSessionCount),
      define_duration("queue_timeout", "Longest wait of a new transaction on an overloaded primary",
                      node.limits.queue_timeout),
      define_duration("session_grace_period", "How long sessions outlive their gateway",
                      node.session_grace_period),
      define_duration("disk_timeout", "Limit for one WAL write or sync", replica.disk_timeout),
      define_duration("shutdown_timeout", "Limit for giving up a role after SIGTERM",
                      replica.shutdown_timeout),
      define_duration("checkpoint_interval", "Longest time between checkpoints",
                      replica.checkpoint_interval),
      define_size("checkpoint_wal_size", "WAL size that starts a checkpoint",
                  replica.checkpoint_wal_size),
      define_duration("verification_interval", "Pause between verifications of the data file",
                      replica.verification_interval),
      define_size("wal_retention_size", "WAL kept for absent followers",
                  replica.wal_retention_size),
      define_size("max_archive_backlog", "WAL kept while the archive is unreachable",
                  replica.max_archive_backlog),
      define_size("max_slot_wal_keep_size", "WAL kept for replication slots",
                  replica.max_slot_wal_keep_size),
      define_size("disk_reserve", "Free disk space below which writes are refused",
                  replica.disk_reserve_size),
      define_integer(
          "workers", "COUNT",
          append_default("Threads for sessions; 0 runs them on the write thread", "by core count"),
          node.worker_count, 0, kMaxWorkerCount),
      define_integer("query_threads", "COUNT",
                     append_default("Threads that share the large scans of queries",
                                    std::to_string(node.query_thread_count)),
                     node.query_thread_count, 0, kMaxWorkerCount),
      define_polling(node.polling_mode),
      define_log_level(command.log_level),
  };
  definitions.insert(definitions.end(), data_definitions.begin(), data_definitions.end());
  return definitions;
}

std::vector<OptionDefinition> define_options(GatewayCommand& command) {
  GatewayOptions& gateway = command.options;
  return {
      define_tls_directory(CertificateRole::kGateway, gateway.tls_directory,
                           {&gateway.application_tls_directory, &gateway.etcd.tls_directory}),
      define_etcd_tls_directory(gateway.etcd.tls_directory),
      define_application_tls_directory(gateway.application_tls_directory),
      define_address("listen_address",
                     append_default("Listen address for applications", gateway.listen_address),
                     gateway.listen_address, gateway.application_tls_directory),
      define_path("socket_directory", "Directory of a Unix socket for applications",
                  gateway.socket_directory),
      define_size("memory_limit", "Memory for large requests and unread replies",
                  gateway.memory_limit),
      define_etcd_endpoints(gateway.etcd),
      define_path("directory_cache_file", "Copy of the fleet directory, for a start without etcd",
                  command.directory_cache_file),
      define_cluster_secret(gateway.cluster_secret),
      define_integer("threads", "COUNT", append_default("Number of threads", gateway.thread_count),
                     gateway.thread_count, 1, kMaxGatewayThreadCount),
      define_polling(gateway.polling_mode),
      define_integer(
          "max_idle_pairs", "COUNT",
          append_default("Pairs that stay connected without use", gateway.max_idle_pair_count),
          gateway.max_idle_pair_count, 0, 1'000'000),
      define_duration("startup_timeout", "Limit for an application to log in",
                      gateway.startup_timeout),
      define_duration("drain_timeout", "Limit for open transactions after SIGTERM",
                      gateway.drain_timeout),
      define_address("status_address", "Listen address for status, metrics and health",
                     gateway.status_address, gateway.tls_directory),
      define_path("ready_file", "File to create once connections are accepted", command.ready_file),
      define_log_level(command.log_level),
  };
}

std::vector<OptionDefinition> define_options(AdminOptions& options) {
  return {
      define_tls_directory(CertificateRole::kAdministrator, options.tls_directory,
                           {&options.etcd.tls_directory}),
      define_etcd_tls_directory(options.etcd.tls_directory),
      define_etcd_endpoints(options.etcd),
      define_cluster_secret(options.cluster_secret),
  };
}

std::vector<OptionDefinition> define_options(EtcdProxyCommand& command) {
  EtcdProxyOptions& proxy = command.options;
  return {
      mark_required(define_path("tls_directory", "Credentials of a node", proxy.tls_directory)),
      mark_required(define_scalar("listen_address", "HOST:PORT", "Listen address for gateways",
                                  proxy.listen_address, resolve_address)),
      mark_required(define_scalar("etcd_endpoint", "HOST:PORT", "Client address of one etcd member",
                                  proxy.etcd_endpoint, resolve_address)),
      define_log_level(command.log_level),
  };
}

}  // namespace holdfast::cli
