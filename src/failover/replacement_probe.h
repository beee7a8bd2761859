#pragma once

#include <memory>
#include <vector>

#include "failover/peer_monitor.h"

namespace holdfast {

// Finds out whether a member that has lost its partner could form a new pair: a spare, or without
// one an arbiter, must answer it, and its disk must complete a sync. Evidence from before
// the loss does not count, because the same fault may have ended that too.
class ReplacementProbe {
 public:
  ReplacementProbe(NodeContext& context, PeerMonitor& peers, PairRegister& pair_register,
                   Member partner);

  [[nodiscard]] const Member& get_partner() const { return partner_; }
  [[nodiscard]] Duration get_duration() const { return context_.clock.get_time_since(start_time_); }
  [[nodiscard]] bool has_reached_third_node() const;
  [[nodiscard]] bool has_synced_disk() const { return has_synced_disk_; }

 private:
  NodeContext& context_;
  PeerMonitor& peers_;
  const PairRegister& register_;
  Member partner_;
  TimePoint start_time_;
  bool has_synced_disk_ = false;
  Task sync_task_;
};

}  // namespace holdfast
