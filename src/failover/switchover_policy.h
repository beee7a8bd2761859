#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "failover/peer_status.h"
#include "replication/node_context.h"

namespace holdfast {

// Decides when a working primary hands over. A handover is due if an operator asks for it, if the
// node is stopping or should be replaced by a spare, or if the standby hears more clients.
//
// Each handover by the last rule strictly raises the number of clients that the primary hears, so
// under lasting cuts it does not repeat; one that fails backs off. Packet loss changes the numbers
// all the time, so the role returns to a node that has such loss too only after a long difference.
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

  // Called at every tick, with the numbers of connected clients that were and were not heard within
  // failure_timeout.
  void observe_clients(std::uint32_t heard_count, std::uint32_t silent_count);

  // Each of these ends an attempt, and withdraws the offer.
  void record_success();
  void record_failure(std::string cause);
  void set_offer(HandoverOffer offer) { offer_ = std::move(offer); }

  // Returns why a handover is due or in progress.
  [[nodiscard]] const std::optional<std::string>& get_cause() const { return cause_; }
  [[nodiscard]] const std::optional<HandoverOffer>& get_offer() const { return offer_; }
  [[nodiscard]] const std::string& get_last_failure() const { return last_failure_; }
  [[nodiscard]] const std::vector<std::string>& get_successor_names() const {
    return successor_names_;
  }
  [[nodiscard]] bool is_due_for_clients() const { return is_due_for_clients_; }
  // Returns whether this node has handed over toward the clients, and keeps losing some briefly.
  [[nodiscard]] bool has_unreliable_clients() const;
  // Returns whether `spare` should become the standby, and then the primary, because unlike the
  // standby it hears more clients than this node.
  [[nodiscard]] bool is_closer_to_clients(const Member& spare) const;
  [[nodiscard]] bool is_stopping() const { return is_stopping_; }
  [[nodiscard]] bool is_resigning() const {
    return context_.loop.get_time() < resignation_end_time_;
  }

 private:
  static constexpr TimePoint kLongAgo = TimePoint{} - std::chrono::hours(1);

  struct SpareLead {
    Member member;
    TimePoint start_time;  // Since when it hears more clients than this node.
  };

  [[nodiscard]] bool has_resuming_clients() const;
  void track_spare_clients(const Configuration& configuration, const PeerStatus& self,
                           const std::vector<PeerStatus>& live_peers);
  std::optional<std::string> compare_client_counts(const PeerStatus& self,
                                                   const PeerStatus* standby);
  void resign_if_short_of_space(const Configuration& configuration, const PeerStatus& self,
                                const std::vector<PeerStatus>& live_peers);
  void end_attempt();

  NodeContext& context_;
  std::optional<std::string> cause_;
  std::optional<HandoverOffer> offer_;
  std::string last_failure_;
  std::optional<Epoch> requested_epoch_;
  bool is_stopping_ = false;
  std::optional<TimePoint> client_deficit_time_;  // Since when the standby hears more clients.
  bool is_deficit_from_new_client_ = false;       // Rather than from one that this node lost.
  std::uint32_t previous_client_count_ = 0;
  std::optional<SpareLead> spare_lead_;
  bool is_due_for_clients_ = false;
  std::uint32_t tick_heard_count_ = 0;
  std::uint32_t tick_silent_count_ = 0;
  // The last two times at which a silent client was heard again.
  std::array<TimePoint, 2> resumption_times_{kLongAgo, kLongAgo};
  TimePoint handover_memory_end_time_;
  TimePoint backoff_end_time_;
  TimePoint resignation_end_time_;
  std::vector<std::string> successor_names_;
  TimePoint next_space_resignation_time_;
  TimePoint warming_deadline_;  // A stopping primary waits until then for a warm standby.
};

}  // namespace holdfast
