#include "cli/tls_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "cli/option_builders.h"
#include "io/socket_address.h"

namespace holdfast::cli {
namespace {

std::string check_credentials(TlsPurpose purpose, const std::string& directory) {
  load_tls_context(directory, purpose);
  return directory;
}

// Prefers IPv4, so that every process chooses the same address of a host that has both kinds.
std::string resolve_host(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &results); error != 0) {
    throw std::invalid_argument(
        fmt::format("cannot resolve host name \"{}\": {}", host, gai_strerror(error)));
  }
  const addrinfo* result = results;
  while (result != nullptr && result->ai_family != AF_INET) result = result->ai_next;
  const bool is_ipv4 = result != nullptr;
  if (!is_ipv4) result = results;
  std::array<char, NI_MAXHOST> text{};
  getnameinfo(result->ai_addr, result->ai_addrlen, text.data(), text.size(), nullptr, 0,
              NI_NUMERICHOST);
  freeaddrinfo(results);
  return is_ipv4 ? text.data() : fmt::format("[{}]", text.data());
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

std::string resolve_address(const std::string& text) {
  const std::size_t colon_index = text.find(':');
  const std::string host = text.substr(0, colon_index);
  const bool has_host_name = colon_index != std::string::npos && colon_index == text.rfind(':') &&
                             std::ranges::any_of(host, absl::ascii_isalpha);
  std::string address = has_host_name ? resolve_host(host) + text.substr(colon_index) : text;
  [[maybe_unused]] const SocketAddress validated_address(address);
  return address;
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
  return parse_address(
      std::string(absl::StripPrefix(absl::StripPrefix(text, "http://"), "https://")),
      tls_directory);
}

}  // namespace holdfast::cli
