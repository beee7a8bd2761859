#pragma once

#include "failover/configuration_tracker.h"
#include "failover/peer_monitor.h"
#include "failover/replica_resources.h"

namespace holdfast {

// Stops a primary that a forced promotion has replaced before the promoted node serves. Its standby
// cannot fence it, because that is replaced too.
//
// A primary replies only for a limited time after the start of its last finished attempt to read
// the record. In a pair with a spare it also needs a lease, which lasts as long: it or its mirror
// must have had an answer from the store, or from every spare. The promoted node waits for longer
// than that, while nodes and clients pass the promotion on.
class PromotionFence {
 public:
  PromotionFence(NodeContext& context, const ReplicaResources& resources,
                 ConfigurationTracker& tracker);

  void handle_tick(const PeerMonitor& peers);
  // Returns how much longer this node's own contacts give the pair a lease.
  [[nodiscard]] Duration get_remaining_lease() const;
  // Returns whether this node is a primary that has been without a lease for a while.
  [[nodiscard]] bool is_lease_expired() const { return is_lease_expired_; }
  // Returns whether a primary that the last forced promotion replaced may not have stopped yet.
  [[nodiscard]] bool is_pending() const;

  // `promote` writes only to the store, so a node that it has inspected may be promoted without
  // hearing of it. Its echoes renew no lease until it has read the store after the command's end.
  void record_inspection();
  // Also true until the node has read a record, and while that names it as promotion_node_name,
  // because a restart loses the inspection.
  [[nodiscard]] bool may_be_promoted() const;

 private:
  void check_periodically();
  std::optional<TimePoint> read_record();
  void renew_lease(const PeerMonitor& peers);
  void renew_lease_from_majority();
  void update_reply_deadline();
  [[nodiscard]] bool has_spare() const { return context_.options.peers.size() > 1; }
  [[nodiscard]] bool is_replaced_primary() const;

  NodeContext& context_;
  const ReplicaResources& resources_;
  ConfigurationTracker& tracker_;
  Epoch announced_epoch_{};
  TimePoint pending_end_time_;
  TimePoint attempt_deadline_;
  TimePoint own_lease_end_time_;
  TimePoint relayed_lease_end_time_;
  bool is_lease_expired_ = false;
  std::optional<TimePoint> promotion_deadline_;
  Task task_;
  Task majority_task_;
};

}  // namespace holdfast
