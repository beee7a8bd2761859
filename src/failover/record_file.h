#pragma once

// A copy of the pair's latest record in the data directory. It gives no node a role. After etcd has
// lost the record, it tells a forced promotion which nodes were in the pair.

#include <optional>

#include "failover/configuration_tracker.h"
#include "failover/replica_resources.h"

namespace holdfast {

inline constexpr const char* kRecordFileName = "record";

// Returns nothing if `text`, the content of the file, is damaged.
std::optional<Configuration> parse_record_file(std::string_view text);
// Returns nothing if the file is absent or damaged. Suspends.
std::optional<Configuration> read_record_file(Disk& disk);

// Updates the file shortly after each change of epoch or of node_names. Nothing waits for it.
class RecordFile {
 public:
  RecordFile(NodeContext& context, const ReplicaResources& resources,
             const ConfigurationTracker& tracker);

  [[nodiscard]] const std::optional<Configuration>& get_record() const { return record_; }

 private:
  std::optional<Configuration> record_;
  Task task_;
};

}  // namespace holdfast
