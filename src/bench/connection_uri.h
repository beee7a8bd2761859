#pragma once

#include <optional>
#include <string>

namespace holdfast::bench {

struct ConnectionUri {
  std::string address;  // As SocketAddress accepts it.
  std::string user;
  std::optional<std::string> password;
  std::string database;
};

// Accepts postgresql://USER[:PASSWORD]@IP[:PORT]/DATABASE with percent-encoding. Throws
// std::invalid_argument; the message never contains the password.
ConnectionUri parse_connection_uri(const std::string& text);

}  // namespace holdfast::bench
