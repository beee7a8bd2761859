#include "bench/connection_uri.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <re2/re2.h>

#include <algorithm>
#include <stdexcept>

#include "io/socket_address.h"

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

}  // namespace

ConnectionUri parse_connection_uri(const std::string& text) {
  const RE2 pattern(
      R"(postgres(?:ql)?://([^:@/]+)(:[^@/]*)?@(\[[^\]@]*\]|[^:@/]+)(:\d+)?/([^?@/]+))");
  std::string user;
  std::string password_part;
  std::string host;
  std::string port_part;
  std::string database;
  if (!RE2::FullMatch(text, pattern, &user, &password_part, &host, &port_part, &database)) {
    throw std::invalid_argument(
        "expected postgresql://USER[:PASSWORD]@IP[:PORT]/DATABASE, without query parameters");
  }
  ConnectionUri uri{.address = host + (port_part.empty() ? ":5432" : port_part),
                    .user = decode_percent_escapes(user),
                    .database = decode_percent_escapes(database)};
  [[maybe_unused]] const SocketAddress validated_address(uri.address);
  if (!password_part.empty()) uri.password = decode_percent_escapes(password_part.substr(1));
  return uri;
}

}  // namespace holdfast::bench
