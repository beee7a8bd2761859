// The part of ClusterLayout that writes secrets, certificates and configuration files.

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <array>
#include <fstream>

#include "cli/certificates.h"
#include "cli/cluster_layout.h"
#include "cli/option_values.h"
#include "gateway/gateway.h"
#include "io/cpu_limits.h"
#include "io/directory.h"
#include "io/system_random.h"
#include "io/text_file.h"
#include "node/continuity_directory.h"
#include "replication/replica_options.h"

namespace holdfast::cli {
namespace {

constexpr const char* kClusterSecretPath = "secrets/cluster_secret";
constexpr const char* kServiceFilePath = "secrets/pg_service.conf";

// Returns 128 random bits in hexadecimal, which needs no escaping in a URI.
std::string generate_secret() {
  const auto bytes = SystemRandom().generate_value<std::array<char, 16>>();
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

}  // namespace

void ClusterLayout::create_files(const ClusterLayout* source) const {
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
  for (const char* path : {kClusterSecretPath, kPasswordPath}) {
    write_private_file(directory_ / path, source != nullptr
                                              ? read_text_file(source->directory_ / path)
                                              : generate_secret() + '\n');
  }
  if (source != nullptr) {
    std::filesystem::copy(source->directory_ / kCertificatesPath, directory_ / kCertificatesPath,
                          std::filesystem::copy_options::recursive |
                              std::filesystem::copy_options::overwrite_existing);
    for (const auto& entry :
         std::filesystem::recursive_directory_iterator(directory_ / kCertificatesPath))
      sync_path(entry.path());
    sync_path(directory_ / kCertificatesPath);
    sync_path((directory_ / kCertificatesPath).parent_path());
  }
  write_certificates();
  for (const ProcessLayout* process : list_processes()) {
    if (process->is_voter()) write_voter_config(*process);
  }
  for (const ProcessLayout& gateway : gateways_) write_gateway_config(gateway);
  write_private_file(get_admin_config_path(),
                     fmt::format("etcd_endpoints = [\"{}\"]\ncluster_secret_file = \"../{}\"\n{}\n",
                                 etcd_.get_client_address(), kClusterSecretPath,
                                 format_tls_option(CertificateRole::kAdministrator)));
  store_options();
}

void ClusterLayout::write_missing_arbiter_configs() const {
  for (const ProcessLayout& arbiter : arbiters_) {
    if (!std::filesystem::exists(arbiter.config_path)) write_voter_config(arbiter);
  }
}

std::filesystem::path ClusterLayout::get_continuity_path(const ProcessLayout& voter) const {
  return std::filesystem::path(kDefaultRuntimeDirectory) /
         make_continuity_name(voter.get_peer_address(), voter.data_directory);
}

void ClusterLayout::write_service_file(const std::vector<std::string>& pair_names) const {
  std::string parameters =
      fmt::format("host=127.0.0.1\nport={}\nuser={}\npassword={}\n", options_.port, kUser,
                  read_secret_file(directory_ / kPasswordPath, 1).front());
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

std::vector<std::string> ClusterLayout::read_service_names() const {
  std::vector<std::string> names;
  std::ifstream file(directory_ / kServiceFilePath);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with('[')) names.push_back(line.substr(1, line.size() - 2));
  }
  return names;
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
void ClusterLayout::write_voter_config(const ProcessLayout& voter) const {
  std::string config = fmt::format(R"(name = "{0}"
machine = "{0}"
data_dir = "../data/{0}"
peer_address = "{1}"
status_address = "{2}"
etcd_endpoints = ["{3}"]
cluster_secret_file = "../{4}"
{5}
)",
                                   voter.name, voter.get_peer_address(), voter.get_status_address(),
                                   etcd_.get_client_address(), kClusterSecretPath,
                                   format_tls_option(CertificateRole::kNode));
  if (voter.kind == ProcessKind::kNode) {
    config += fmt::format("client_address = \"{}\"\nuser = \"{}\"\npassword_file = \"../{}\"\n",
                          voter.get_client_address(), kUser, kPasswordPath);
  }
  // Heartbeats alone would saturate the cores; see journal/fleet-start.md.
  constexpr std::size_t kMaxNodesPerCore = 16;
  const std::size_t factor = 1 + (pairs_.size() * pairs_.front().nodes.size() - 1) /
                                     (kMaxNodesPerCore * get_usable_core_count());
  if (factor > 1) {
    config += fmt::format(
        "failure_timeout = \"{}\"\n",
        format_duration(ReplicaOptions().failure_timeout * static_cast<int>(factor * 3 / 2)));
  }
  write_private_file(voter.config_path, config);
}

// etcd does not trust gateways, but these run as the same user as the nodes anyway.
void ClusterLayout::write_gateway_config(const ProcessLayout& gateway) const {
  const std::size_t thread_count =
      std::max<std::size_t>(1, choose_gateway_thread_count() / gateways_.size());
  const std::string thread_options =
      gateways_.size() > 1 ? fmt::format("threads = {}\n", thread_count) : "";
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
