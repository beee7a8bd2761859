#include "cli/certificates.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/option_builders.h"
#include "cli/option_values.h"
#include "io/directory.h"
#include "io/text_file.h"

namespace holdfast::cli {
namespace {

constexpr const char* kAuthoritiesDirectoryName = "authorities";
constexpr std::chrono::days kAuthorityValidity{7300};
constexpr std::size_t kMaxNameSize = 64;  // X.509's limit on a common name.
constexpr std::size_t kMaxHostSize = 253;

void check_host(const std::string& host, std::size_t max_size) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view(".-_:*").find(character) != std::string_view::npos;
  };
  if (host.empty() || host.size() > max_size || !std::ranges::all_of(host, is_allowed)) {
    throw std::invalid_argument(
        fmt::format("\"{}\" is not a host name or an IP address of at most {} characters; expected "
                    "HOST or NAME=HOST,HOST",
                    host, max_size));
  }
}

// Accepts "HOST" and "NAME=HOST,HOST".
Identity parse_server_identity(CertificateRole role, const std::string& text) {
  const std::size_t equals_index = text.find('=');
  Identity identity{
      .role = role,
      .name = text.substr(0, equals_index),
      .hosts = absl::StrSplit(
          equals_index == std::string::npos ? text : text.substr(equals_index + 1), ',')};
  check_host(identity.name, kMaxNameSize);
  for (const std::string& host : identity.hosts) check_host(host, kMaxHostSize);
  return identity;
}

// The directory appears complete or not at all.
void create_directory_with_files(const std::filesystem::path& directory,
                                 const std::map<std::string, std::string>& contents_by_name) {
  const std::filesystem::path partial_directory =
      directory.parent_path() / ("." + directory.filename().string() + ".new");
  create_private_directory(partial_directory);
  for (const auto& [name, content] : contents_by_name) {
    write_private_file(partial_directory / name, content);
  }
  std::filesystem::rename(partial_directory, directory);
  sync_path(std::filesystem::absolute(directory).parent_path());
}

// etcd gives every certificate that it trusts full access, so gateways have an authority of their
// own, which etcd does not trust.
void create_authorities(const std::filesystem::path& directory) {
  std::map<std::string, std::string> contents_by_name;
  for (const auto& [name, common_name] : std::map<std::string, std::string>{
           {"cluster", "cluster authority"}, {"gateway", kGatewayAuthorityName}}) {
    const KeyAndCertificate authority = create_authority(common_name, kAuthorityValidity);
    contents_by_name[name + ".key"] = authority.key;
    contents_by_name[name + ".crt"] = authority.certificate;
  }
  create_directory_with_files(directory, contents_by_name);
}

KeyAndCertificate read_authority(const std::filesystem::path& directory, const std::string& name) {
  return {read_text_file(directory / (name + ".key")), read_text_file(directory / (name + ".crt"))};
}

}  // namespace

std::vector<OptionDefinition> define_options(CertificateRequest& request) {
  const auto define_servers = [&](const char* key, CertificateRole role, const char* description) {
    return define_list(key, "HOST|NAME=HOST,...", description, request.identities,
                       std::bind_front(parse_server_identity, role));
  };
  return {
      mark_required(define_path("output_directory",
                                "Created if missing; the authorities in it are reused",
                                request.output_directory)),
      define_servers("nodes", CertificateRole::kNode, "Each machine that runs nodes"),
      define_servers("gateways", CertificateRole::kGateway,
                     "Each gateway, with the hosts that applications connect to"),
      define_servers("etcd_members", CertificateRole::kEtcd,
                     "Each etcd member, with the hosts of its URLs"),
      define_list("administrators", "NAME", "Each person or job that runs administrative commands",
                  request.identities,
                  [](const std::string& text) {
                    return Identity{CertificateRole::kAdministrator, parse_name(text)};
                  }),
      define_scalar("days", "COUNT", append_default("Validity in days", request.validity.count()),
                    request.validity,
                    [](const std::string& text) {
                      return std::chrono::days(parse_integer(text, 1, kAuthorityValidity.count()));
                    }),
  };
}

std::string make_tls_directory_name(CertificateRole role, const std::string& name) {
  return fmt::format("{}-{}", get_role_name(role), name);
}

std::vector<std::filesystem::path> create_certificates(const CertificateRequest& request) {
  if (request.identities.empty()) {
    throw std::runtime_error(
        "no certificate was requested; give --nodes, --gateways, --etcd-members or "
        "--administrators");
  }
  create_private_directory(request.output_directory);
  const FileDescriptor lock = try_lock_directory(request.output_directory);
  if (!lock.is_valid()) {
    throw std::runtime_error(request.output_directory.string() + " is locked by another process");
  }
  std::vector<std::filesystem::path> directories;
  for (const Identity& identity : request.identities) {
    const auto directory =
        request.output_directory / make_tls_directory_name(identity.role, identity.name);
    if (std::ranges::count(directories, directory) > 0) {
      throw std::runtime_error(directory.string() + " is requested twice");
    }
    if (std::filesystem::exists(directory)) {
      throw std::runtime_error(directory.string() +
                               " exists and is never overwritten; move it or choose another name");
    }
    directories.push_back(directory);
  }

  const auto authorities_directory = request.output_directory / kAuthoritiesDirectoryName;
  if (!std::filesystem::exists(authorities_directory)) create_authorities(authorities_directory);
  const KeyAndCertificate cluster_authority = read_authority(authorities_directory, "cluster");
  const KeyAndCertificate gateway_authority = read_authority(authorities_directory, "gateway");
  for (std::size_t index = 0; index < directories.size(); ++index) {
    const Identity& identity = request.identities[index];
    const KeyAndCertificate issued = issue_certificate(
        identity.role == CertificateRole::kGateway ? gateway_authority : cluster_authority,
        identity, request.validity);
    std::string trusted_certificates = cluster_authority.certificate;
    if (identity.role != CertificateRole::kEtcd) {
      trusted_certificates += gateway_authority.certificate;
    }
    create_directory_with_files(directories[index], {{kCertificateFileName, issued.certificate},
                                                     {kKeyFileName, issued.key},
                                                     {kAuthoritiesFileName, trusted_certificates}});
  }
  return directories;
}

}  // namespace holdfast::cli
