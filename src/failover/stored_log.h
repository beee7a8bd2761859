#pragma once

#include <memory>
#include <string>

#include "replication/local_log.h"
#include "replication/node_context.h"

namespace holdfast {

// What the data directory of a node without a pair holds.
struct StoredLog {
  std::string pair_name;  // Empty unless the data is intact.
  LogDescription log;
};

// Suspends. Data that cannot be read for any reason counts as corrupt. No replica may use `disk`.
StoredLog read_stored_log(Scheduler& scheduler, Network& network, Disk& disk, Random& random,
                          const ReplicaOptions& options);

// Returns null if there is no data. Suspends. Throws std::runtime_error. No replica may use the
// disk of `context`.
std::unique_ptr<LocalLog> open_stored_log(NodeContext& context);

}  // namespace holdfast
