#pragma once

#include <optional>
#include <string>

namespace holdfast::bench {

enum class SslMode { kDisable, kRequire, kVerifyCa, kVerifyFull };

struct ConnectionUri {
  std::string address;  // As TcpSocket accepts it.
  std::string user;
  std::optional<std::string> password;
  std::string database;
  SslMode ssl_mode = SslMode::kDisable;
  std::string root_certificate_path;
};

// Accepts postgresql://USER[:PASSWORD]@IP[:PORT]/DATABASE with percent-encoding, and libpq's
// parameters sslmode, sslrootcert, host and port. A host that starts with a slash is the directory
// of a Unix socket. Throws std::invalid_argument; the message never contains the password.
ConnectionUri parse_connection_uri(const std::string& text);

}  // namespace holdfast::bench
