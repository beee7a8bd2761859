#pragma once

#include <map>
#include <string>
#include <vector>

#include "failover/peer_status.h"
#include "replication/node_context.h"

namespace holdfast {

// Decides which of the followers that have caught up may become the standby. Commits need one, so a
// preference only ever delays an admission, by at most failure_timeout.
class AdmissionPolicy {
 public:
  explicit AdmissionPolicy(NodeContext& context) : context_(context) {}

  // Called before each selection of a transition. The other nodes copy the primary's backoffs,
  // which therefore outlast a takeover.
  void observe_pair(const Configuration& configuration, const std::vector<PeerStatus>& live_peers,
                    bool is_seeking_candidate);
  // The duration doubles each time that the node is replaced again soon after its return.
  void start_backoff(const std::string& node_name);
  // Called when a search for a candidate starts. Reserves the role for `member` during `duration`.
  void prefer_candidate(const Member& member, Duration duration);

  [[nodiscard]] bool may_admit(const Member& member,
                               const std::vector<PeerStatus>& live_peers) const;
  // Returns whether `spare` may replace a member that still works.
  [[nodiscard]] bool is_suitable(const PeerStatus& spare) const;
  [[nodiscard]] std::vector<AdmissionBackoff> list_backoffs() const;

 private:
  struct Backoff {
    TimePoint start_time;
    Duration duration{};
  };

  NodeContext& context_;
  std::map<std::string, Backoff> backoffs_by_node_name_;
  TimePoint vacancy_time_;  // Since when the pair has no standby.
  bool has_standby_ = false;
  Member preferred_candidate_;
  TimePoint preference_end_time_;
};

}  // namespace holdfast
