#pragma once

#include <map>
#include <string>

#include "failover/peer_status.h"

namespace holdfast {

// Detects the nodes that a service manager restarts in a loop, as after a disk failure. Each start
// answers for a moment, so such a node is never silent for long.
class RestartTracker {
 public:
  void record_status(const PeerStatus& status, TimePoint now);
  // A node that has left the pair may return repaired.
  void forget_former_nodes(const Configuration& record) {
    std::erase_if(histories_,
                  [&](const auto& entry) { return !record.has_data_node(entry.first); });
  }

  // Returns for how long the node has been of no use, or zero unless it is restarting repeatedly.
  [[nodiscard]] Duration get_loop_duration(const std::string& node_name, TimePoint now) const;

 private:
  struct NodeHistory {
    Member member;
    TimePoint start_time;   // When `member` was first heard.
    TimePoint stable_time;  // The last time at which a lasting incarnation had the sessions.
    int start_count = 0;    // Since then.
  };

  std::map<std::string, NodeHistory> histories_;
};

}  // namespace holdfast
