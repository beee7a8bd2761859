#pragma once

// A forced promotion is one write of the pair's record, which names the node with the longest log
// as the only member. That node then recovers as after a restart, and no other node can change the
// record on the basis of an earlier one.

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

// Which acknowledged commits the promoted log may lack.
enum class LossRisk : std::uint8_t {
  kNone,
  kOnlyIfDiskIsOld,  // It is a member's log, or the longest of all the pair's logs.
  kAfterRecord,      // Those acknowledged after the record was written.
  kBeforeRecord,     // Also earlier ones: the log does not reach the record's position.
  kUnknown,          // There is no current record, and a node is absent.
};

struct PromotionPlan {
  Configuration record;  // Its primary is the promoted node, and its start the end of that log.
  LossRisk loss_risk = LossRisk::kUnknown;
  // The last commit that a witness has seen and the log lacks. It overrides `loss_risk`.
  std::optional<WitnessedCommit> lost_commit;
};

// `inspections` come from the nodes that answered, and `absent_node_count` others did not. Throws
// std::runtime_error if a primary is running or about to, or if no node can be promoted. If logs
// have diverged, so that each has commits of its own, `node_name` must choose one.
PromotionPlan plan_forced_promotion(const std::optional<Configuration>& record,
                                    const std::vector<NodeInspection>& inspections,
                                    std::size_t absent_node_count,
                                    const std::optional<std::string>& node_name = {});

}  // namespace holdfast
