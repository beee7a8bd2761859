#pragma once

#include <functional>
#include <optional>
#include <string>

#include "failover/voter_messages.h"
#include "replication/peer_channel.h"

namespace holdfast {

// The connection of this node to another voter of one pair, and what that voter last reported.
class VoterLink {
 public:
  // `on_reply` must not destroy the link.
  VoterLink(NodeContext& context, PairId pair_id, const Voter& voter,
            std::function<void(const VoterReply&)> on_reply);

  // Connection attempts use the two addresses in turn.
  void set_addresses(const std::string& record_address, const std::string& hinted_address);
  // Sets the fields that depend on the link, and drops the request unless the link is established.
  void send_request(VoterRequest request, const Configuration& record);
  void handle_tick();

  // Returns the address at which the voter last answered, or else that of the record.
  [[nodiscard]] const std::string& get_address() const { return known_address_; }
  [[nodiscard]] const std::optional<VoterReply>& get_last_reply() const { return last_reply_; }
  // Returns whether the voter answered within `max_age`, and can vote for this node.
  [[nodiscard]] bool is_reachable(Duration max_age) const;
  [[nodiscard]] bool is_established() const { return subscription_.is_established(); }
  // Returns the time since the voter last answered with a working disk.
  [[nodiscard]] Duration get_silence() const {
    return context_.clock.get_time_since(working_time_);
  }
  // Returns when this node sent the last request that was answered.
  [[nodiscard]] std::optional<TimePoint> get_echo_time() const { return echo_time_; }
  [[nodiscard]] bool is_echo_overdue() const;

 private:
  PeerRequest start_attempt(PairId pair_id);
  void handle_reply(VoterReply reply);

  NodeContext& context_;
  std::string node_name_;
  std::function<void(const VoterReply&)> on_reply_;
  std::string record_address_;
  std::string hinted_address_;
  std::string attempted_address_;
  std::string known_address_;
  std::optional<VoterReply> last_reply_;
  TimePoint working_time_;
  std::optional<TimePoint> echo_time_;
  TimePoint delay_time_;  // See PeerLatency::time_since_delay.
  PeerSubscription subscription_;
};

}  // namespace holdfast
