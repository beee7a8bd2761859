#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "coordination/etcd_client.h"
#include "fleet/directory.h"

namespace holdfast::cli {

struct ClusterOptions {
  std::uint64_t port = 7432;
  std::uint64_t pair_count = 1;
  std::uint64_t spare_count = 1;  // Per pair.
  std::uint64_t gateway_count = 1;
  std::uint64_t pool_node_count = 0;
  std::uint64_t buffer_pool_size = std::uint64_t{1} << 30;
  bool has_tls = false;  // etcd has TLS regardless, because it has no other authentication.
  bool is_created_as_replica = false;
};

// The content of a gateway's ready file after SIGTERM.
inline constexpr std::string_view kDrainingMark = "draining\n";

enum class ProcessKind { kEtcd, kArbiter, kNode, kGateway };

struct ProcessLayout {
  ProcessKind kind;
  std::string name;
  std::vector<std::string> listen_addresses;
  std::filesystem::path log_path;
  std::filesystem::path pid_path;
  std::filesystem::path config_path;     // All but etcd.
  std::filesystem::path data_directory;  // All but gateways.
  std::filesystem::path ready_path;      // Gateway.
  std::filesystem::path cache_path;      // Gateway: its copy of the fleet directory.

  [[nodiscard]] bool is_voter() const {
    return kind == ProcessKind::kArbiter || kind == ProcessKind::kNode;
  }

  // etcd has the first two addresses, an arbiter the last two, and a gateway the first.
  [[nodiscard]] const std::string& get_client_address() const { return listen_addresses.at(0); }
  [[nodiscard]] const std::string& get_peer_address() const {
    return listen_addresses.at(kind == ProcessKind::kArbiter ? 0 : 1);
  }
  [[nodiscard]] const std::string& get_status_address() const { return listen_addresses.back(); }
};

struct PairLayout {
  std::string name;
  std::vector<ProcessLayout> nodes;
};

// The names, addresses and files of a cluster on 127.0.0.1. docs/configuration.md describes them.
class ClusterLayout {
 public:
  // Throws std::runtime_error if the ports do not fit below 65536.
  ClusterLayout(const std::filesystem::path& directory, const ClusterOptions& options);

  // Returns nothing if `directory` holds no cluster.
  static std::optional<ClusterOptions> read_options(const std::filesystem::path& directory);
  // Throws std::runtime_error if `directory` holds no cluster.
  static ClusterLayout open_existing(const std::filesystem::path& directory);

  // Generates the secrets and configuration files, and then stores the options. A replica shares
  // the secrets and the certificates of its `source`.
  void create_files(const ClusterLayout* source = nullptr) const;
  // An earlier release created its clusters without arbiters.
  void write_missing_arbiter_configs() const;
  void store_options() const;
  // Writes a libpq service for each pair, so that no command line needs the password.
  void write_service_file(const std::vector<std::string>& pair_names) const;
  [[nodiscard]] std::vector<std::string> read_service_names() const;

  [[nodiscard]] bool is_created_as_replica() const { return options_.is_created_as_replica; }
  [[nodiscard]] const ProcessLayout& get_etcd() const { return etcd_; }
  // The pairs and the pool that the cluster is created with. Nodes may move between them later.
  [[nodiscard]] const std::vector<PairLayout>& get_pairs() const { return pairs_; }
  [[nodiscard]] const std::vector<ProcessLayout>& get_pool_nodes() const { return pool_nodes_; }
  [[nodiscard]] const std::vector<ProcessLayout>& get_gateways() const { return gateways_; }
  [[nodiscard]] const std::vector<ProcessLayout>& get_arbiters() const { return arbiters_; }
  // Returns etcd, the arbiters, the nodes and the gateways, in that order.
  [[nodiscard]] std::vector<const ProcessLayout*> list_processes() const;
  [[nodiscard]] std::vector<std::string> build_command_line(const ProcessLayout& process) const;
  // Returns the file with the options of administrative commands.
  [[nodiscard]] std::filesystem::path get_admin_config_path() const;
  // Returns the tmpfs directory of a node or an arbiter.
  [[nodiscard]] std::filesystem::path get_continuity_path(const ProcessLayout& voter) const;
  // How an administrator reaches etcd and the status endpoints.
  [[nodiscard]] EtcdOptions build_etcd_options() const;
  [[nodiscard]] std::optional<TlsContext> load_status_tls_context() const;
  [[nodiscard]] std::filesystem::path get_password_path() const {
    return directory_ / kPasswordPath;
  }
  // The result contains the password.
  [[nodiscard]] std::string build_uri(const std::string& pair_name) const;

 private:
  static constexpr const char* kOptionsFileName = "cluster.json";
  static constexpr const char* kPasswordPath = "secrets/password";
  static constexpr const char* kCertificatesPath = "secrets/tls";
  static constexpr const char* kCertificateName = "local";
  static constexpr const char* kUser = "holdfast";

  [[nodiscard]] ProcessLayout make_process(ProcessKind kind, const std::string& name,
                                           std::vector<std::string> listen_addresses) const;
  [[nodiscard]] std::filesystem::path get_tls_directory(CertificateRole role) const;
  [[nodiscard]] std::string format_tls_option(CertificateRole role) const;
  void write_certificates() const;
  void write_voter_config(const ProcessLayout& voter) const;
  void write_gateway_config(const ProcessLayout& gateway) const;

  std::filesystem::path directory_;
  ClusterOptions options_;
  ProcessLayout etcd_;
  std::vector<PairLayout> pairs_;
  std::vector<ProcessLayout> pool_nodes_;
  std::vector<ProcessLayout> arbiters_;
  std::vector<ProcessLayout> gateways_;
};

}  // namespace holdfast::cli
