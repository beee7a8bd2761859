#include "bench/connection_uri.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <map>
#include <stdexcept>

#include "io/socket_address.h"
#include "protocol/postgres_startup.h"

namespace holdfast::bench {
namespace {

std::string decode_percent_escapes(const std::string& text) {
  std::string result;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      result += text[index];
      continue;
    }
    const std::string digits = text.substr(index + 1, 2);
    if (digits.size() != 2 || !std::ranges::all_of(digits, absl::ascii_isxdigit) ||
        digits == "00") {
      throw std::invalid_argument("the URI has an invalid percent escape; expected %01 to %FF");
    }
    result += absl::HexStringToBytes(digits);
    index += digits.size();
  }
  return result;
}

SslMode parse_ssl_mode(const std::string& text) {
  constexpr std::array kNames = {"disable", "require", "verify-ca", "verify-full"};
  const auto* name = std::ranges::find(kNames, text);
  if (name == kNames.end()) {
    throw std::invalid_argument("sslmode must be disable, require, verify-ca or verify-full");
  }
  return static_cast<SslMode>(name - kNames.begin());
}

// `parameters` has the supported names, with their defaults.
void parse_query(const std::string& query, std::map<std::string, std::string>& parameters) {
  for (const auto item : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(item, absl::MaxSplits('=', 1));
    if (!parameters.contains(parts.first)) {
      throw std::invalid_argument(
          "the URI has a parameter other than sslmode, sslrootcert, host and port");
    }
    parameters[parts.first] = decode_percent_escapes(parts.second);
  }
}

}  // namespace

ConnectionUri parse_connection_uri(const std::string& text) {
  const RE2 pattern(
      R"(postgres(?:ql)?://([^:@/]+)(:[^@/]*)?@(\[[^\]@]*\]|[^:@/]*)(?::(\d+))?/([^?@/]+)(?:\?(.*))?)");
  std::string user;
  std::string password_part;
  std::string host;
  std::string port;
  std::string database;
  std::string query;
  if (!RE2::FullMatch(text, pattern, &user, &password_part, &host, &port, &database, &query)) {
    throw std::invalid_argument(
        "expected postgresql://USER[:PASSWORD]@IP[:PORT]/DATABASE[?PARAMETERS]");
  }
  std::map<std::string, std::string> parameters = {{"host", decode_percent_escapes(host)},
                                                   {"port", port.empty() ? "5432" : port},
                                                   {"sslmode", "disable"},
                                                   {"sslrootcert", ""}};
  parse_query(query, parameters);
  host = parameters["host"];
  const bool is_unix_socket = host.starts_with('/');
  ConnectionUri uri{.address = (is_unix_socket ? "127.0.0.1" : host) + ":" + parameters["port"],
                    .user = decode_percent_escapes(user),
                    .database = decode_percent_escapes(database),
                    .ssl_mode = parse_ssl_mode(parameters["sslmode"]),
                    .root_certificate_path = parameters["sslrootcert"]};
  const SocketAddress validated_address(uri.address);
  if (is_unix_socket) {
    uri.address = postgres::make_socket_path(host, validated_address.get_port());
    uri.ssl_mode = SslMode::kDisable;  // As in libpq.
  }
  if (uri.ssl_mode >= SslMode::kVerifyCa && uri.root_certificate_path.empty()) {
    throw std::invalid_argument("sslmode verify-ca and verify-full require sslrootcert");
  }
  if (!password_part.empty()) uri.password = decode_percent_escapes(password_part.substr(1));
  return uri;
}

}  // namespace holdfast::bench
