#include "cli/cluster_layout.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <limits>
#include <nlohmann/json.hpp>

#include "cli/certificates.h"
#include "cli/option_values.h"
#include "io/text_file.h"

namespace holdfast::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterOptions, port, pair_count, spare_count,
                                                gateway_count, pool_node_count, buffer_pool_size,
                                                has_tls, is_created_as_replica)

namespace {

constexpr int kFormatVersion = 1;

std::string escape_uri_component(std::string_view text) {
  std::string escaped_text;
  for (const char character : text) {
    escaped_text += absl::ascii_isalnum(character) || character == '.' || character == '-'
                        ? std::string(1, character)
                        : fmt::format("%{:02X}", static_cast<std::uint8_t>(character));
  }
  return escaped_text;
}

}  // namespace

ClusterLayout::ClusterLayout(const std::filesystem::path& directory, const ClusterOptions& options)
    : directory_(std::filesystem::weakly_canonical(std::filesystem::absolute(directory))),
      options_(options) {
  std::uint64_t next_port = options.port;
  const auto allocate_addresses = [&](int count) {
    std::vector<std::string> addresses(count);
    for (std::string& address : addresses) address = fmt::format("127.0.0.1:{}", next_port++);
    return addresses;
  };

  const std::vector<std::string> gateway_addresses = allocate_addresses(1);
  for (std::uint64_t number = 1; number <= options.gateway_count; ++number) {
    gateways_.push_back(
        make_process(ProcessKind::kGateway, fmt::format("gateway{}", number), gateway_addresses));
  }
  etcd_ = make_process(ProcessKind::kEtcd, "etcd", allocate_addresses(2));
  for (std::uint64_t pair_number = 1; pair_number <= options.pair_count; ++pair_number) {
    PairLayout& pair = pairs_.emplace_back(fmt::format("pair{}", pair_number));
    for (std::uint64_t number = 1; number <= 2 + options.spare_count; ++number) {
      pair.nodes.push_back(make_process(
          ProcessKind::kNode, fmt::format("{}-node{}", pair.name, number), allocate_addresses(3)));
    }
  }
  for (std::uint64_t number = 1; number <= options.pool_node_count; ++number) {
    pool_nodes_.push_back(make_process(ProcessKind::kNode, fmt::format("pool-node{}", number),
                                       allocate_addresses(3)));
  }
  // Each has a loopback address of its own, so that the cluster needs no further ports.
  for (std::uint64_t number = 1; number <= 3 - options.spare_count; ++number) {
    const auto make_address = [&](std::uint64_t offset) {
      return fmt::format("127.0.0.{}:{}", 1 + number, options.port + offset);
    };
    arbiters_.push_back(make_process(ProcessKind::kArbiter, fmt::format("arbiter{}", number),
                                     {make_address(1), make_address(2)}));
  }
  if (next_port - 1 > std::numeric_limits<std::uint16_t>::max()) {
    throw std::runtime_error(fmt::format("the cluster needs ports {} to {}; choose a lower --port",
                                         options.port, next_port - 1));
  }
}

std::optional<ClusterOptions> ClusterLayout::read_options(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kOptionsFileName;
  if (!std::filesystem::exists(path)) return std::nullopt;
  try {
    const auto document = nlohmann::json::parse(read_text_file(path));
    if (const int version = document.at("format_version"); version != kFormatVersion) {
      throw std::runtime_error(
          fmt::format("{} has format version {}; this release reads version {}", path.string(),
                      version, kFormatVersion));
    }
    return document.get<ClusterOptions>();
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("{} is invalid: {}", path.string(), error.what()));
  }
}

ClusterLayout ClusterLayout::open_existing(const std::filesystem::path& directory) {
  const std::optional<ClusterOptions> options = read_options(directory);
  if (!options) {
    throw std::runtime_error(
        fmt::format("{0} holds no cluster; create one with: holdfast cluster start --data-dir {0}",
                    directory.string()));
  }
  return {directory, *options};
}

void ClusterLayout::store_options() const {
  nlohmann::json document = options_;
  document["format_version"] = kFormatVersion;
  write_private_file(directory_ / kOptionsFileName, document.dump(2) + '\n');
}

std::vector<const ProcessLayout*> ClusterLayout::list_processes() const {
  std::vector<const ProcessLayout*> processes{&etcd_};
  for (const ProcessLayout& arbiter : arbiters_) processes.push_back(&arbiter);
  for (const PairLayout& pair : pairs_) {
    for (const ProcessLayout& node : pair.nodes) processes.push_back(&node);
  }
  for (const ProcessLayout& node : pool_nodes_) processes.push_back(&node);
  for (const ProcessLayout& gateway : gateways_) processes.push_back(&gateway);
  return processes;
}

std::vector<std::string> ClusterLayout::build_command_line(const ProcessLayout& process) const {
  if (process.kind == ProcessKind::kEtcd) {
    const std::string client_url = "https://" + process.get_client_address();
    const std::string peer_url = "https://" + process.get_peer_address();
    const std::filesystem::path tls_directory = get_tls_directory(CertificateRole::kEtcd);
    const std::string certificate_path = tls_directory / kCertificateFileName;
    const std::string key_path = tls_directory / kKeyFileName;
    const std::string authorities_path = tls_directory / kAuthoritiesFileName;
    // A single member has no rival, so a short election timeout only makes it start sooner.
    return {"etcd",
            "--name=holdfast",
            "--data-dir=" + process.data_directory.string(),
            "--listen-client-urls=" + client_url,
            "--advertise-client-urls=" + client_url,
            "--listen-peer-urls=" + peer_url,
            "--initial-advertise-peer-urls=" + peer_url,
            "--initial-cluster=holdfast=" + peer_url,
            "--client-cert-auth",
            "--cert-file=" + certificate_path,
            "--key-file=" + key_path,
            "--trusted-ca-file=" + authorities_path,
            "--peer-client-cert-auth",
            "--peer-cert-file=" + certificate_path,
            "--peer-key-file=" + key_path,
            "--peer-trusted-ca-file=" + authorities_path,
            "--heartbeat-interval=20",
            "--election-timeout=200",
            "--auto-compaction-retention=1h",
            "--logger=zap"};
  }
  const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  if (process.kind == ProcessKind::kGateway) {
    return {program,        "gateway",         "--config", process.config_path,
            "--ready-file", process.ready_path};
  }
  if (process.kind == ProcessKind::kArbiter)
    return {program, "arbiter", "--config", process.config_path};
  return {program,         "node",
          "--config",      process.config_path,
          "--buffer-pool", format_size(options_.buffer_pool_size)};
}

std::filesystem::path ClusterLayout::get_admin_config_path() const {
  return directory_ / "config/admin.toml";
}

EtcdOptions ClusterLayout::build_etcd_options() const {
  return {.endpoints = {etcd_.get_client_address()},
          .tls_directory = get_tls_directory(CertificateRole::kAdministrator)};
}

std::optional<TlsContext> ClusterLayout::load_status_tls_context() const {
  if (!options_.has_tls) return std::nullopt;
  return TlsContext(get_tls_directory(CertificateRole::kAdministrator), TlsPurpose::kConnectToNode);
}

std::string ClusterLayout::build_uri(const std::string& pair_name) const {
  std::string uri =
      fmt::format("postgresql://{}:{}@{}/{}", kUser,
                  escape_uri_component(read_secret_file(directory_ / kPasswordPath, 1).front()),
                  gateways_.at(0).get_client_address(), pair_name);
  if (options_.has_tls) {
    uri += "?sslmode=verify-full&sslrootcert=" +
           escape_uri_component((directory_ / kCertificatesPath / kGatewayAuthorityPath).string());
  }
  return uri;
}

ProcessLayout ClusterLayout::make_process(ProcessKind kind, const std::string& name,
                                          std::vector<std::string> listen_addresses) const {
  return {.kind = kind,
          .name = name,
          .listen_addresses = std::move(listen_addresses),
          .log_path = directory_ / "logs" / (name + ".log"),
          .pid_path = directory_ / "run" / (name + ".pid"),
          .config_path = directory_ / "config" / (name + ".toml"),
          .data_directory = directory_ / "data" / name,
          .ready_path = directory_ / "run" / (name + ".ready"),
          .cache_path = directory_ / "run" / (name + ".directory.json")};
}

std::filesystem::path ClusterLayout::get_tls_directory(CertificateRole role) const {
  return directory_ / kCertificatesPath / make_tls_directory_name(role, kCertificateName);
}

}  // namespace holdfast::cli
