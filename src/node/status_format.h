#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "failover/replica_status.h"
#include "node/node.h"
#include "txn/slot_table.h"

namespace holdfast {

// Too costly for ReplicaStatus, so they are taken only for the status endpoint.
struct NodeMeasurements {
  Duration oldest_transaction_age{};
  std::uint64_t prepared_transaction_count = 0;
  Duration oldest_prepared_age{};
  std::uint64_t in_doubt_transaction_count = 0;
  SlotStatistics slots;
  std::uint64_t subscription_error_count = 0;
  std::uint64_t resident_memory_size = 0;
  std::map<std::string, double> busy_seconds_by_thread;
};

// Returns the settings whose difference between two nodes would show in a takeover.
nlohmann::json format_settings(const NodeOptions& options);

// Returns the document of the status endpoint. docs/monitoring.md lists its fields.
nlohmann::json format_status(const ReplicaOptions& options, const ReplicaStatus& status,
                             const NodeMeasurements& measurements);

}  // namespace holdfast
