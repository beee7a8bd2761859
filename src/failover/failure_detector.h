#pragma once

#include <optional>
#include <string>
#include <vector>

#include "failover/observation.h"
#include "failover/peer_monitor.h"
#include "failover/replacement_probe.h"
#include "failover/replica_resources.h"

namespace holdfast {

// Collects the measurements of this node's partner, and applies failover/peer_health.h to them. The
// partner is the source of the node's stream or, on a primary, its standby or candidate.
class FailureDetector {
 public:
  FailureDetector(NodeContext& context, const ReplicaResources& resources, PeerMonitor& peers,
                  PairRegister& pair_register)
      : context_(context), resources_(resources), peers_(peers), register_(pair_register) {}

  // Starts a ReplacementProbe when the other member of `record` is lost, and ends it on its return.
  void update_probe(const Configuration& record);
  // Notes that this node has replaced a partner that was silent rather than known to be dead.
  void record_silent_partner();

  [[nodiscard]] PartnerHealth get_partner_health() const;
  [[nodiscard]] bool has_lost_partner() const { return probe_.has_value(); }
  [[nodiscard]] PartnerLoss get_partner_loss() const;
  [[nodiscard]] LinkRating get_link_rating(const std::string& partner_name) const {
    return rate_own_link(list_link_reports(partner_name), context_.timeouts);
  }

 private:
  // A statement that has silenced earlier primaries needs the extension of the usual timeout.
  [[nodiscard]] bool has_stalled_step() const;
  [[nodiscard]] std::vector<LinkReport> list_link_reports(const std::string& partner_name) const;
  [[nodiscard]] std::vector<LinkReport> list_arbiter_reports(const std::string& partner_name) const;

  NodeContext& context_;
  const ReplicaResources& resources_;
  PeerMonitor& peers_;
  PairRegister& register_;
  TimePoint suspicion_end_time_;  // See PartnerLoss::is_repeated.
  std::optional<ReplacementProbe> probe_;
  mutable Lsn stall_check_lsn_{};
  mutable bool has_stalled_step_ = false;  // At that LSN.
};

}  // namespace holdfast
