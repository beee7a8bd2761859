#include "cli/tls_options.h"

#include <absl/strings/strip.h>
#include <fmt/core.h>

#include <stdexcept>

#include "cli/option_builders.h"
#include "cli/option_values.h"
#include "io/host_names.h"
#include "io/socket_address.h"

namespace holdfast::cli {
namespace {

std::string check_credentials(TlsPurpose purpose, const std::string& directory) {
  load_tls_context(directory, purpose);
  return directory;
}

}  // namespace

OptionDefinition define_tls_directory(CertificateRole role, std::filesystem::path& directory,
                                      std::vector<std::filesystem::path*> other_directories) {
  auto parse_directory = [role, other_directories =
                                    std::move(other_directories)](const std::string& text) {
    if (TlsContext(text, TlsPurpose::kConnectToNode).get_own_role() != role) {
      throw std::invalid_argument(fmt::format(
          "{0}/{1} is not a certificate with the role {2}: its subject must have OU={2}", text,
          kCertificateFileName, get_role_name(role)));
    }
    for (std::filesystem::path* other_directory : other_directories) *other_directory = text;
    return text;
  };
  return define_path("tls_directory",
                     "Directory with tls.crt, tls.key and ca.crt; required beyond loopback",
                     directory, std::move(parse_directory));
}

OptionDefinition define_etcd_tls_directory(std::filesystem::path& directory) {
  return define_path("etcd_tls_directory", "Credentials for etcd (default: tls_directory)",
                     directory, std::bind_front(check_credentials, TlsPurpose::kConnectToEtcd));
}

OptionDefinition define_application_tls_directory(std::filesystem::path& directory) {
  return define_path("application_tls_directory",
                     "Certificate and key shown to applications (default: tls_directory)",
                     directory,
                     std::bind_front(check_credentials, TlsPurpose::kAcceptApplications));
}

std::string parse_address(const std::string& text, const std::filesystem::path& tls_directory) {
  std::string address = resolve_address(text);
  if (!SocketAddress(address).is_loopback() && tls_directory.empty()) {
    throw std::invalid_argument(
        fmt::format("{} is not a loopback address, so it requires TLS; set tls_directory to a "
                    "directory from \"holdfast certificates create\"",
                    text));
  }
  return address;
}

std::string parse_etcd_endpoint(const std::string& text,
                                const std::filesystem::path& tls_directory) {
  if (text.starts_with(tls_directory.empty() ? "https://" : "http://")) {
    throw std::invalid_argument(fmt::format(
        "the scheme of {} is wrong: etcd is reached with TLS exactly if tls_directory or "
        "etcd_tls_directory is set",
        text));
  }
  std::string address(absl::StripPrefix(absl::StripPrefix(text, "http://"), "https://"));
  try {
    return parse_address(address, tls_directory);
  } catch (const UnresolvedHostError& error) {
    parse_integer(address.substr(address.find(':') + 1), 1, UINT16_MAX);
    fmt::print(stderr, "warning: etcd_endpoints: {}\n", error.what());
    return address;
  }
}

}  // namespace holdfast::cli
