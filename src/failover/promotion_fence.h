#pragma once

#include "failover/configuration_tracker.h"
#include "failover/replica_resources.h"

namespace holdfast {

// Stops a primary that a forced promotion has replaced before the promoted node serves. Its standby
// cannot fence it, because that is replaced too.
//
// A primary replies only for a limited time after the start of its last finished attempt to read
// the record. An attempt without an answer counts, so a pair does not depend on the store. The
// promoted node waits for longer than that, while nodes and clients pass the promotion on.
class PromotionFence {
 public:
  PromotionFence(NodeContext& context, const ReplicaResources& resources,
                 ConfigurationTracker& tracker);

  void handle_tick();
  // Returns whether a primary that the last forced promotion replaced may not have stopped yet.
  [[nodiscard]] bool is_pending() const;

 private:
  void check_periodically();
  bool read_record();
  [[nodiscard]] bool is_replaced_primary() const;

  NodeContext& context_;
  const ReplicaResources& resources_;
  ConfigurationTracker& tracker_;
  Epoch announced_epoch_{};
  TimePoint pending_end_time_;
  Task task_;
};

}  // namespace holdfast
