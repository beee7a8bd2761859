#pragma once

#include <filesystem>
#include <string>

#include "engine/engine_limits.h"
#include "io/polling_policy.h"
#include "node/etcd_client.h"
#include "replication/replica_options.h"

namespace holdfast {

struct NodeOptions {
  ReplicaOptions replica;  // run_node sets the logger.
  EngineLimits limits;
  std::filesystem::path data_directory;
  EtcdOptions etcd;
  std::string status_address;           // Empty: no status endpoint.
  std::filesystem::path tls_directory;  // Empty: plaintext.
  std::string user = "holdfast";
  std::string password;
  PollingMode polling_mode = choose_polling_mode();
};

// Runs one node of a pair until SIGTERM or SIGINT. Throws std::runtime_error if it cannot start.
// A later fatal error is logged and ends the process with status 1.
void run_node(NodeOptions options);

}  // namespace holdfast
