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
// node is stopping or should be replaced by a spare, or if the standby hears more clients.
//
// Each handover by the last rule strictly raises the number of clients that the primary hears, so
// under lasting cuts it does not repeat; one that fails backs off. Packet loss changes the numbers
// all the time, so clients that lose packets on their way to the standby too are left out of both.
// A difference that only they make must last longer, and much longer if it would undo such a
// handover while the primary still hears a client.
class SwitchoverPolicy {
 public:
  // Counts the clients that this node hears, except those in the argument.
  using ClientCounter = std::function<std::uint32_t(const std::vector<ClientId>&)>;

  SwitchoverPolicy(NodeContext& context, ClientCounter count_heard_clients)
      : context_(context), count_heard_clients_(std::move(count_heard_clients)) {}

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
  [[nodiscard]] bool is_requested() const { return requested_epoch_.has_value(); }
  [[nodiscard]] bool is_due_for_clients() const { return is_due_for_clients_; }
  // Returns whether `spare` should become the standby, and then the primary, because unlike the
  // standby it hears more clients than this node.
  [[nodiscard]] bool is_closer_to_clients(const Member& spare) const;
  // Returns whether this node has handed over toward lossy clients, and has had some within 10
  // minutes. A handover does not count if their cut from this node then lasted.
  [[nodiscard]] bool has_handed_over_for_loss() const {
    return context_.loop.get_time() < handover_memory_end_time_;
  }
  [[nodiscard]] bool is_stopping() const { return is_stopping_; }
  [[nodiscard]] bool requests_demotion() const {
    return context_.loop.get_time() < resignation_end_time_;
  }

 private:
  struct SpareLead {
    Member member;
    TimePoint start_time;   // Since when it hears more clients than this node, apart from gaps.
    TimePoint last_time;    // When it last did.
    Duration min_duration;  // Longer if only lossy clients make the lead.
  };

  [[nodiscard]] bool reaches_more_reliable_clients(const PeerStatus& peer,
                                                   const PeerStatus& self) const;
  [[nodiscard]] bool reaches_more_clients(const PeerStatus& peer, const PeerStatus& self) const;
  [[nodiscard]] bool has_lost_all_clients(const PeerStatus& peer) const;
  [[nodiscard]] bool is_gap_in_lead(const PeerStatus* peer, bool has_gained_client,
                                    TimePoint last_lead_time) const;
  [[nodiscard]] Duration get_lossy_deficit_time(const PeerStatus& peer) const;
  void track_lossy_clients(const PeerStatus& self, const std::vector<PeerStatus>& live_peers);
  void track_spare_clients(const Configuration& configuration, const PeerStatus& self,
                           const std::vector<PeerStatus>& live_peers);
  std::optional<std::string> compare_client_counts(const PeerStatus& self,
                                                   const PeerStatus* standby);
  void resign_if_short_of_space(const Configuration& configuration, const PeerStatus& self,
                                const std::vector<PeerStatus>& live_peers);
  void end_attempt();

  NodeContext& context_;
  ClientCounter count_heard_clients_;
  std::optional<std::string> cause_;
  std::optional<HandoverOffer> offer_;
  std::string last_failure_;
  std::optional<Epoch> requested_epoch_;
  bool is_stopping_ = false;
  std::optional<TimePoint> client_deficit_time_;  // Since when the standby hears more clients.
  bool is_deficit_from_new_client_ = false;       // Rather than from one that this node lost.
  bool is_deficit_from_loss_ = false;             // Only lossy clients make the difference.
  TimePoint last_deficit_time_;
  // Every other node that has clients reports lossy ones. Otherwise the fault is in a node's link.
  bool is_loss_at_clients_ = false;
  // For each live peer, when this node last heard a client that the peer reports as lossy.
  std::map<std::string, TimePoint> lossy_client_heard_times_;
  TimePoint client_heard_time_;  // When this node last heard any client, or was not the primary.
  TimePoint handover_memory_end_time_;
  std::uint32_t previous_client_count_ = 0;
  std::optional<SpareLead> spare_lead_;
  bool is_due_for_clients_ = false;
  TimePoint backoff_end_time_;
  TimePoint resignation_end_time_;
  std::vector<std::string> successor_names_;
  TimePoint next_space_resignation_time_;
  TimePoint warming_deadline_;  // A stopping primary waits until then for a warm standby.
};

}  // namespace holdfast
