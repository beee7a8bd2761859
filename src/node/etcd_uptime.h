#pragma once

#include <string>

#include "failover/configuration.h"
#include "node/etcd_client.h"

namespace holdfast {

// Returns whether a member of etcd serves `record` as the current one of `pair_name`, and has been
// running since that was written. A restore or a new cluster restarts every member, so etcd has
// then lost no later record. Compares the clocks of that member and of the record's writer, and
// blocks for up to 2 s for each endpoint that does not answer.
bool has_etcd_run_since_write(const EtcdOptions& options, const std::string& pair_name,
                              const VersionedConfiguration& record);

}  // namespace holdfast
