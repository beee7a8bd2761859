#pragma once

#include <optional>
#include <string>

namespace holdfast {

// Both fields are numeric.
struct RemoteEndpoint {
  std::string host;
  std::string port;
};

// Returns nothing for a Unix socket or a disconnected one.
std::optional<RemoteEndpoint> find_remote_endpoint(int descriptor);

}  // namespace holdfast
