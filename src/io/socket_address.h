#pragma once

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstdint>
#include <string>

namespace holdfast {

// A numeric IP address and a TCP port, or the path of a Unix socket. Host names are not resolved,
// because that would block.
class SocketAddress {
 public:
  // Accepts "127.0.0.1:5432" and "[::1]:5432". Throws std::invalid_argument, naming `text`.
  explicit SocketAddress(const std::string& text);
  // Throws std::invalid_argument if `path` is too long.
  static SocketAddress from_path(const std::string& path);

  [[nodiscard]] const std::string& get_host() const { return host_; }
  [[nodiscard]] std::uint16_t get_port() const { return port_; }
  [[nodiscard]] bool is_loopback() const;
  [[nodiscard]] bool is_wildcard() const;

  [[nodiscard]] int get_family() const { return native_.generic.sa_family; }
  [[nodiscard]] const sockaddr* get_native_address() const { return &native_.generic; }
  [[nodiscard]] socklen_t get_native_size() const;

 private:
  SocketAddress() = default;

  std::string host_;
  std::uint16_t port_ = 0;
  union {
    sockaddr_un local;
    sockaddr_in6 ipv6;
    sockaddr_in ipv4;
    sockaddr generic;
  } native_{};
};

}  // namespace holdfast
