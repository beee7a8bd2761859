#pragma once

// A forced promotion is one write of the pair's record, which names the node with the longest log
// as the only member. That node then recovers as after a restart, and no other node can change the
// record on the basis of an earlier one.
//
// A log does not show whether its last commits were acknowledged, or refused by a later epoch. They
// are published up to where a record or a witness confirms them, and to the end of the log only if
// no later epoch exists: both members of its last epoch answer, or one does under a current record.
// If the record may or may not be current, nobody can settle them but the operator.

#include <cstdint>
#include <optional>
#include <vector>

#include "failover/peer_status.h"

namespace holdfast {

// What one node tells the operator's command.
struct NodeInspection {
  PeerStatus status;
  bool hears_primary = false;
  std::optional<WallTime> last_frame_time;     // When it last received a frame, since it started.
  std::optional<Configuration> stored_record;  // See failover/record_file.h.
  std::vector<WitnessedCommit> witnessed_commits;
};

// What is known about the record in etcd, apart from what the nodes show.
enum class RecordRecency : std::uint8_t {
  kLatest,    // etcd has kept every write.
  kUnknown,   // etcd has restarted since it stored the record, or lacks its history.
  kRestored,  // The record counts only as much as the copy in a data directory.
};

// Which acknowledged commits the promoted log may lack.
enum class LossRisk : std::uint8_t {
  kNone,
  kOnlyIfDiskIsOld,  // It covers the log of a last member.
  kAfterRecord,      // Those acknowledged after the record was written.
  kBeforeRecord,     // Also earlier ones: the log does not reach the record's position.
  kUnknown,          // There is no current record, and a last member is absent or unknown.
};

struct PromotionPlan {
  Configuration record;  // Its primary is the promoted node, and its start the end of that log.
  LossRisk loss_risk = LossRisk::kUnknown;
  // The last commit that a witness has seen and the log lacks. It overrides `loss_risk`.
  std::optional<WitnessedCommit> lost_commit;
  Configuration latest_record;  // In etcd or a data directory. `loss_risk` refers to it.
  // A member is absent, so only etcd says that no later epoch exists.
  bool assumes_current_record = false;
  // Without a current record, no node shows whether absent nodes were promoted after its epoch.
  bool assumes_no_later_promotion = false;
  // Set if that is in doubt: the nodes that have been in the pair and show no log. It is empty if
  // no record names the pair's nodes. It overrides a `loss_risk` of kNone or kOnlyIfDiskIsOld.
  std::optional<std::vector<std::string>> unexamined_node_names;
  // The commits after it were acknowledged if the record is the latest, and may have been refused
  // otherwise. A plan with such a position must not be executed.
  std::optional<Position> undecided_position;
  // The commits after it are published without proof that they were not refused.
  std::optional<Position> unconfirmed_position;
};

// `inspections` come from the nodes that answered, and `absent_node_count` others did not. Throws
// std::runtime_error if a primary is running or about to, or if no node can be promoted. If logs
// have diverged, so that each has commits of its own, `node_name` must choose one.
PromotionPlan plan_forced_promotion(const std::optional<Configuration>& record,
                                    const std::vector<NodeInspection>& inspections,
                                    std::size_t absent_node_count,
                                    const std::optional<std::string>& node_name = {},
                                    RecordRecency recency = RecordRecency::kLatest);

}  // namespace holdfast
