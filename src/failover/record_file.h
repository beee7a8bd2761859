#pragma once

// A copy of the pair's latest record in the data directory. It gives no node a role. After etcd has
// lost the record, it tells a forced promotion which nodes were in the pair. The file also has
// the node's assignment, with which the node starts while etcd does not answer.

#include <optional>
#include <string>
#include <vector>

#include "failover/configuration_tracker.h"
#include "failover/replica_resources.h"

namespace holdfast {

inline constexpr const char* kRecordFileName = "record";

// The options of the node's last replica that came from the fleet directory or were listed there.
struct StoredAssignment {
  std::string pair_name;
  PeerAddress self;
  std::vector<PeerAddress> peers;
};

// Returns nothing if `text`, the content of the file, is damaged.
std::optional<Configuration> parse_record_file(std::string_view text);
// Returns nothing if the file is absent or damaged. Suspends.
std::optional<Configuration> read_record_file(Disk& disk);
// Likewise. The files of earlier releases have no assignment.
std::optional<StoredAssignment> read_stored_assignment(Disk& disk);

// Updates the file shortly after each change of epoch, node_names or assignment. Nothing waits for
// it.
class RecordFile {
 public:
  RecordFile(NodeContext& context, const ReplicaResources& resources,
             const ConfigurationTracker& tracker);

  [[nodiscard]] const std::optional<Configuration>& get_record() const { return record_; }
  // Removes the assignment from the file, until the store has answered so much later that a forced
  // promotion which starts now would be known. Suspends until that is durable.
  void suspend_assignment();

 private:
  void write_changes(const ReplicaResources& resources);
  [[nodiscard]] bool is_assignment_suspended() const;

  NodeContext& context_;
  const ConfigurationTracker& tracker_;
  std::optional<Configuration> record_;
  std::optional<TimePoint> suspension_end_time_;
  bool may_have_assignment_ = true;
  Task task_;
};

}  // namespace holdfast
