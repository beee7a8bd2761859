#pragma once

#include <nlohmann/json_fwd.hpp>

#include "failover/replica_status.h"
#include "replication/replica_options.h"

namespace holdfast {

// Returns the document of the status endpoint. docs/configuration.md lists its fields.
nlohmann::json format_status(const ReplicaOptions& options, const ReplicaStatus& status);

}  // namespace holdfast
