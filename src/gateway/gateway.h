#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/credential_ring.h"
#include "common/event_loop.h"
#include "coordination/etcd_client.h"
#include "distributed/shard_map.h"
#include "fleet/directory.h"
#include "gateway/shared_state.h"
#include "io/polling_policy.h"

namespace holdfast {

// How often a gateway asks etcd whether the fleet directory has changed.
inline constexpr Duration kDirectoryPollInterval = std::chrono::milliseconds(250);

struct PairRoute {
  PairId pair_id{};
  NameVersion name_version{};
  std::vector<std::string> addresses;  // The client addresses of its data nodes.

  friend bool operator==(const PairRoute&, const PairRoute&) = default;
};

// By the name that applications give as the database.
using PairRoutes = std::map<std::string, PairRoute>;

struct DatabasePairRoute {
  std::string pair_name;  // In PairRoutes. May be empty if the pair is not active.
  PairState state{};

  friend bool operator==(const DatabasePairRoute&, const DatabasePairRoute&) = default;
};

// The pairs of each distributed database, in order.
using DatabaseRoutes = std::map<std::string, std::vector<DatabasePairRoute>>;

class ClientIdFile;

// Returns half of the usable cores, and at most 4. Each thread has its own connection to a primary,
// which pays a system call for each connection in every round of replies.
std::size_t choose_gateway_thread_count();

struct GatewayOptions {
  // Several gateways may share it. Unless it is a loopback address, logins require TLS.
  std::string listen_address = "127.0.0.1:5432";
  std::filesystem::path socket_directory;               // Empty: no Unix socket.
  std::uint64_t memory_limit = std::uint64_t{1} << 30;  // See BufferBudget.
  std::size_t thread_count = choose_gateway_thread_count();
  PollingMode polling_mode = choose_polling_mode();
  SecretRing cluster_secret;
  // The credentials for connections to nodes, and from applications. Empty: plaintext.
  std::filesystem::path tls_directory;
  std::filesystem::path application_tls_directory;
  EtcdOptions etcd;
  // Lets the gateway start while etcd is down: the last directory that `store_directory` was given.
  std::optional<FleetDirectory> cached_directory;
  std::function<void(const FleetDirectory&)> store_directory;  // May be empty.
  // Each thread stays connected to this many pairs, and to the others only while it uses them.
  std::size_t max_idle_pair_count = 128;
  // A connection that has not logged in after this time is closed.
  Duration startup_timeout = std::chrono::seconds(60);
  std::string status_address;  // Empty: no status endpoint.
  // After SIGTERM, open transactions may continue for this long.
  Duration drain_timeout = std::chrono::seconds(30);
  // Both are null without a supervisor.
  SharedGatewayState* shared_state = nullptr;
  const ClientIdFile* client_ids = nullptr;
};

// Both are optional.
struct GatewayHandlers {
  std::function<void()> on_listening;  // It has the fleet directory, and accepts connections.
  std::function<void()> on_draining;
};

// Throws as run_gateway() would if it started now, beside the gateway that it is to replace.
void check_gateway_start(const GatewayOptions& options);

// Serves PostgreSQL connections until SIGTERM or SIGINT, then closes its sessions and returns.
// After the first SIGTERM it closes each session once that is idle. It serves new connections until
// those sessions have ended or another gateway listens, and then drains the new ones too. Throws an
// exception that names the cause if an option is invalid or an address cannot be bound.
void run_gateway(const GatewayOptions& options, const GatewayHandlers& handlers = {});

}  // namespace holdfast
