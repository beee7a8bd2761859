#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/event_loop.h"
#include "io/polling_policy.h"

namespace holdfast {

struct GatewayOptions {
  // Several gateways may share it. Unless it is a loopback address, logins require TLS.
  std::string listen_address = "127.0.0.1:5432";
  std::size_t thread_count = 1;
  PollingMode polling_mode = choose_polling_mode();
  std::string cluster_secret;
  // The credentials for connections to nodes, and from applications. Empty: plaintext.
  std::filesystem::path tls_directory;
  std::filesystem::path application_tls_directory;
  // The client addresses of each pair's nodes. The key is the pair's name, which applications give
  // as the database name.
  std::map<std::string, std::vector<std::string>> pairs;
  // A connection that has not logged in after this time is closed.
  Duration startup_timeout = std::chrono::seconds(60);
  std::string status_address;  // Empty: no status endpoint.
  // After SIGTERM, open transactions may continue for this long.
  Duration drain_timeout = std::chrono::seconds(30);
};

// Serves PostgreSQL connections until SIGTERM or SIGINT, then closes its sessions and returns.
// After the first SIGTERM it accepts no connections, and closes each session once that is idle.
// Calls `on_listening`, if given, once every thread accepts connections. Throws an exception that
// names the cause if an option is invalid or the address cannot be bound.
void run_gateway(const GatewayOptions& options, const std::function<void()>& on_listening = {});

}  // namespace holdfast
