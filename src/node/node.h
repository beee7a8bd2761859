#pragma once

#include <filesystem>
#include <string>

#include "coordination/etcd_client.h"
#include "engine/engine_limits.h"
#include "io/cpu_limits.h"
#include "io/polling_policy.h"
#include "node/continuity_directory.h"
#include "node/node_credentials.h"
#include "replication/replica_options.h"

namespace holdfast {

// The activity of a node without a pair until it has registered.
inline constexpr const char* kRegisteringActivity = "registering in the fleet directory";

inline constexpr std::size_t kMaxWorkerCount = 64;

// Returns 0 if the sessions should share the write thread.
std::size_t choose_worker_count(std::size_t core_count, const std::string& peer_address);
std::size_t choose_query_thread_count(std::size_t core_count);

struct NodeOptions {
  // Call after a change of the cluster secret or the password.
  void derive_credentials() const {
    credentials.derive_from(replica.cluster_secret, user, password);
  }

  ReplicaOptions replica;  // run_node sets the logger, the pair and the node secret.
  EngineLimits limits;
  Duration session_grace_period = kDefaultSessionGracePeriod;
  std::filesystem::path data_directory;
  std::filesystem::path runtime_directory = kDefaultRuntimeDirectory;
  std::filesystem::path hardware_id_file = "/sys/class/dmi/id/product_uuid";  // May be unreadable.
  EtcdOptions etcd;
  std::string status_address;
  std::filesystem::path tls_directory;  // Empty: plaintext.
  std::string machine;                  // Empty: the host name.
  std::string zone;
  bool is_spare_host = false;
  bool is_dedicated_arbiter = false;
  // How many members the machine can sustain. 0: as many as it has cores and memory for.
  std::size_t machine_capacity = 0;
  // A spare, or a former member, that is silent for this long is replaced from the pool.
  Duration replacement_delay = std::chrono::minutes(5);
  std::string user = "holdfast";
  SecretRing password;
  NodeCredentials credentials;
  PollingMode polling_mode = choose_polling_mode();
  static constexpr std::size_t kDefaultWorkerCount = kMaxWorkerCount + 1;  // choose_worker_count()
  std::size_t worker_count = kDefaultWorkerCount;
  std::size_t query_thread_count = choose_query_thread_count(get_usable_core_count());
};

// Runs one node, in the pool or in the pair whose record names it, until SIGTERM or
// SIGINT. Throws std::runtime_error if it cannot start. A later fatal error is logged and ends the
// process with status 1.
void run_node(NodeOptions options);

}  // namespace holdfast
