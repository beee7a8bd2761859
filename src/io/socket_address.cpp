#include "io/socket_address.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <limits>
#include <stdexcept>

namespace holdfast {
namespace {

[[noreturn]] void throw_invalid_address(const std::string& text) {
  throw std::invalid_argument(
      fmt::format("\"{}\" is not an address; expected a numeric IP address and a port from 1 to "
                  "65535, such as 127.0.0.1:5432 or [::1]:5432",
                  text));
}

}  // namespace

SocketAddress::SocketAddress(const std::string& text) {
  const std::size_t colon_index = text.rfind(':');
  std::uint32_t port = 0;
  if (colon_index == std::string::npos || !absl::SimpleAtoi(text.substr(colon_index + 1), &port) ||
      port == 0 || port > std::numeric_limits<std::uint16_t>::max()) {
    throw_invalid_address(text);
  }
  port_ = static_cast<std::uint16_t>(port);
  host_ = text.substr(0, colon_index);

  if (host_.starts_with('[') && host_.ends_with(']')) {
    host_ = host_.substr(1, host_.size() - 2);
    native_.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(port_)};
    if (inet_pton(AF_INET6, host_.c_str(), &native_.ipv6.sin6_addr) != 1) {
      throw_invalid_address(text);
    }
  } else {
    native_.ipv4 = {.sin_family = AF_INET, .sin_port = htons(port_)};
    if (inet_pton(AF_INET, host_.c_str(), &native_.ipv4.sin_addr) != 1) throw_invalid_address(text);
  }
}

SocketAddress SocketAddress::from_path(const std::string& path) {
  SocketAddress address;
  sockaddr_un& native = address.native_.local;
  if (path.size() >= sizeof(native.sun_path)) {
    throw std::invalid_argument(
        fmt::format("socket path {} is longer than {} bytes", path, sizeof(native.sun_path) - 1));
  }
  native.sun_family = AF_UNIX;
  path.copy(std::data(native.sun_path), path.size());
  return address;
}

bool SocketAddress::is_loopback() const {
  if (get_family() == AF_UNIX) return true;
  if (get_family() == AF_INET6) return IN6_IS_ADDR_LOOPBACK(&native_.ipv6.sin6_addr);
  return ntohl(native_.ipv4.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

bool SocketAddress::is_wildcard() const {
  if (get_family() == AF_INET6) return IN6_IS_ADDR_UNSPECIFIED(&native_.ipv6.sin6_addr);
  return native_.ipv4.sin_addr.s_addr == htonl(INADDR_ANY);
}

socklen_t SocketAddress::get_native_size() const {
  if (get_family() == AF_UNIX) return sizeof(sockaddr_un);
  return get_family() == AF_INET6 ? sizeof(sockaddr_in6) : sizeof(sockaddr_in);
}

}  // namespace holdfast
