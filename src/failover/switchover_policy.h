#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "failover/peer_status.h"
#include "replication/node_context.h"

namespace holdfast {

// Decides when a working primary hands over. A handover is due if an operator asks for it, if the
// node is stopping, or if a spare should replace it.
class SwitchoverPolicy {
 public:
  explicit SwitchoverPolicy(NodeContext& context) : context_(context) {}

  // The request lapses with `epoch`.
  void request_switchover(Epoch epoch);
  void start_stopping();
  // Lapses after a few failure timeouts.
  void start_resigning(std::vector<std::string> successor_names = {});
  // Called before each selection of a transition. `replacement_cause` says why a spare should
  // replace this node.
  void observe_pair(const Configuration& configuration, const PeerStatus& self,
                    const std::vector<PeerStatus>& live_peers,
                    const std::optional<std::string>& replacement_cause);

  // Each of these ends an attempt, and withdraws the offer.
  void record_success() { end_attempt(); }
  void record_failure(std::string cause);
  void set_offer(HandoverOffer offer) { offer_ = std::move(offer); }

  // Returns why a handover is due or in progress.
  [[nodiscard]] const std::optional<std::string>& get_cause() const { return cause_; }
  [[nodiscard]] const std::optional<HandoverOffer>& get_offer() const { return offer_; }
  [[nodiscard]] const std::string& get_last_failure() const { return last_failure_; }
  [[nodiscard]] const std::vector<std::string>& get_successor_names() const {
    return successor_names_;
  }
  [[nodiscard]] bool is_requested() const { return requested_epoch_.has_value(); }
  [[nodiscard]] bool is_stopping() const { return is_stopping_; }
  [[nodiscard]] bool requests_demotion() const {
    return context_.loop.get_time() < resignation_end_time_;
  }

 private:
  void resign_if_short_of_space(const Configuration& configuration, const PeerStatus& self,
                                const std::vector<PeerStatus>& live_peers);
  void end_attempt();

  NodeContext& context_;
  std::optional<std::string> cause_;
  std::optional<HandoverOffer> offer_;
  std::string last_failure_;
  std::optional<Epoch> requested_epoch_;
  bool is_stopping_ = false;
  TimePoint backoff_end_time_;
  TimePoint resignation_end_time_;
  std::vector<std::string> successor_names_;
  TimePoint next_space_resignation_time_;
  TimePoint warming_deadline_;  // A stopping primary waits until then for a warm standby.
};

}  // namespace holdfast
