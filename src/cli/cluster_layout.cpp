#include "cli/cluster_layout.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <array>
#include <limits>
#include <nlohmann/json.hpp>

#include "cli/certificates.h"
#include "cli/option_values.h"
#include "cli/text_file.h"
#include "fleet/placement.h"
#include "gateway/gateway.h"
#include "io/cpu_limits.h"
#include "io/directory.h"
#include "io/system_random.h"

namespace holdfast::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterOptions, port, pair_count, spare_count, gateway_count,
                                   pool_node_count, buffer_pool_size, has_tls)

namespace {

constexpr const char* kOptionsFileName = "cluster.json";
constexpr const char* kClusterSecretPath = "secrets/cluster_secret";
constexpr const char* kPasswordPath = "secrets/password";
constexpr const char* kServiceFilePath = "secrets/pg_service.conf";
constexpr const char* kCertificatesPath = "secrets/tls";
constexpr const char* kCertificateName = "local";
constexpr const char* kUser = "holdfast";
constexpr int kFormatVersion = 1;

// Returns 128 random bits in hexadecimal, which needs no escaping in a URI.
std::string generate_secret() {
  const auto bytes = SystemRandom().generate_value<std::array<char, 16>>();
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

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

void ClusterLayout::create_files() const {
  for (const ProcessLayout* process : list_processes()) {
    if (std::filesystem::exists(process->data_directory)) {
      throw std::runtime_error(
          fmt::format("{} exists, but {} does not; restore that file or choose another --data-dir",
                      process->data_directory.string(), (directory_ / kOptionsFileName).string()));
    }
  }
  for (const char* name : {"config", "data", "logs", "run", "secrets"}) {
    create_private_directory(directory_ / name);
  }
  write_private_file(directory_ / kClusterSecretPath, generate_secret() + '\n');
  write_private_file(directory_ / kPasswordPath, generate_secret() + '\n');
  write_certificates();
  for (const ProcessLayout* process : list_processes()) {
    if (process->kind == ProcessKind::kNode) write_node_config(*process);
  }
  for (const ProcessLayout& gateway : gateways_) write_gateway_config(gateway);
  write_private_file(get_admin_config_path(),
                     fmt::format("etcd_endpoints = [\"{}\"]\ncluster_secret_file = \"../{}\"\n{}\n",
                                 etcd_.get_client_address(), kClusterSecretPath,
                                 format_tls_option(CertificateRole::kAdministrator)));
  store_options();
}

void ClusterLayout::store_options() const {
  nlohmann::json document = options_;
  document["format_version"] = kFormatVersion;
  write_private_file(directory_ / kOptionsFileName, document.dump(2) + '\n');
}

void ClusterLayout::write_service_file(const std::vector<std::string>& pair_names) const {
  std::string parameters =
      fmt::format("host=127.0.0.1\nport={}\nuser={}\npassword={}\n", options_.port, kUser,
                  read_secret_file(directory_ / kPasswordPath, 1));
  if (options_.has_tls) {
    parameters += fmt::format("sslmode=verify-full\nsslrootcert={}\n",
                              (directory_ / kCertificatesPath / kGatewayAuthorityPath).string());
  }
  std::string content;
  for (const std::string& name : pair_names)
    content += fmt::format("[{0}]\ndbname={0}\n{1}", name, parameters);
  // A start must also succeed on a full disk.
  const std::filesystem::path path = directory_ / kServiceFilePath;
  if (!std::filesystem::exists(path) || read_text_file(path) != content)
    write_private_file(path, content);
}

std::vector<const ProcessLayout*> ClusterLayout::list_processes() const {
  std::vector<const ProcessLayout*> processes{&etcd_};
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
  return {program,         "node",
          "--config",      process.config_path,
          "--buffer-pool", format_size(options_.buffer_pool_size)};
}

std::filesystem::path ClusterLayout::get_admin_config_path() const {
  return directory_ / "config/admin.toml";
}

FleetDirectory ClusterLayout::build_initial_directory() const {
  FleetDirectory directory;
  for (const ProcessLayout* node : list_processes()) {
    if (node->kind != ProcessKind::kNode) continue;
    directory.nodes[node->name] = {{.name = node->name,
                                    .client_address = node->get_client_address(),
                                    .peer_address = node->get_peer_address(),
                                    .status_address = node->get_status_address(),
                                    .machine = node->name}};
  }
  for (const PairLayout& pair : pairs_) {
    directory.pairs[pair.name] = {.spare_count = options_.spare_count};
    for (const ProcessLayout& node : pair.nodes) assign_node(directory, node.name, pair.name);
  }
  return directory;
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
                  escape_uri_component(read_secret_file(directory_ / kPasswordPath, 1)),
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

std::string ClusterLayout::format_tls_option(CertificateRole role) const {
  return fmt::format("{} = \"../{}\"", options_.has_tls ? "tls_directory" : "etcd_tls_directory",
                     get_tls_directory(role).lexically_relative(directory_).string());
}

// Keeps the certificates of an attempt that was interrupted.
void ClusterLayout::write_certificates() const {
  CertificateRequest request{.output_directory = directory_ / kCertificatesPath};
  for (const CertificateRole role : {CertificateRole::kNode, CertificateRole::kGateway,
                                     CertificateRole::kEtcd, CertificateRole::kAdministrator}) {
    if (std::filesystem::exists(get_tls_directory(role))) continue;
    request.identities.push_back({role, kCertificateName, {"127.0.0.1", "localhost"}});
  }
  if (!request.identities.empty()) create_certificates(request);
}

// Each node declares a machine of its own, because the nodes of a pair may not share one.
void ClusterLayout::write_node_config(const ProcessLayout& node) const {
  write_private_file(
      node.config_path,
      fmt::format(R"(name = "{0}"
machine = "{0}"
data_dir = "../data/{0}"
client_address = "{1}"
peer_address = "{2}"
status_address = "{3}"
etcd_endpoints = ["{4}"]
cluster_secret_file = "../{5}"
user = "{6}"
password_file = "../{7}"
{8}
)",
                  node.name, node.get_client_address(), node.get_peer_address(),
                  node.get_status_address(), etcd_.get_client_address(), kClusterSecretPath, kUser,
                  kPasswordPath, format_tls_option(CertificateRole::kNode)));
}

// etcd does not trust gateways, but these run as the same user as the nodes anyway.
void ClusterLayout::write_gateway_config(const ProcessLayout& gateway) const {
  const std::size_t thread_count =
      std::max<std::size_t>(1, choose_gateway_thread_count() / gateways_.size());
  std::string thread_options =
      gateways_.size() > 1 ? fmt::format("threads = {}\n", thread_count) : "";
  // With fewer, a polling gateway takes a core from the primary; see journal/session-workers.md.
  constexpr std::size_t kMinPollingCoreCount = 16;
  if (get_usable_core_count() < kMinPollingCoreCount) thread_options += "polling = \"off\"\n";
  write_private_file(
      gateway.config_path,
      fmt::format(R"(listen_address = "{}"
socket_directory = "../run/{}"
{}etcd_endpoints = ["{}"]
directory_cache_file = "../run/{}"
cluster_secret_file = "../{}"
etcd_tls_directory = "../{}"
{}
)",
                  gateway.get_client_address(), gateway.name, thread_options,
                  etcd_.get_client_address(), gateway.cache_path.filename().string(),
                  kClusterSecretPath,
                  get_tls_directory(CertificateRole::kNode).lexically_relative(directory_).string(),
                  options_.has_tls ? format_tls_option(CertificateRole::kGateway) : ""));
}

}  // namespace holdfast::cli
