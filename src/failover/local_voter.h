#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "failover/forced_promotion.h"
#include "failover/voter_messages.h"
#include "failover/voter_store.h"
#include "replication/peer_channel.h"

namespace holdfast {

// This node as a voter of one pair: it applies requests to the stored state, and answers them.
//
// Invariants:
// - A Vote leaves only with a state that is synced.
// - The last commit is replaced only by one whose history contains it, unless a forced promotion
//   has given it up. The voter may be the only witness of a commit that the pair lacks.
class LocalVoter {
 public:
  struct Handlers {
    std::function<void()> on_record_changed;
    std::function<void(const VoterReply&)> on_own_reply;  // To handle_own_request().
  };

  LocalVoter(NodeContext& context, ContinuityMemory& memory, PairId pair_id, Handlers handlers);

  [[nodiscard]] VoterStore& get_store() { return store_; }
  [[nodiscard]] const VoterState& get_state() const { return store_.get_current().state; }
  [[nodiscard]] Position get_last_commit() const { return store_.get_current().last_commit; }
  [[nodiscard]] DiskGeneration get_generation() const { return store_.get_current().generation; }
  // Returns the latest generation that, as this process has heard, both members have synced.
  [[nodiscard]] DiskGeneration get_witness_generation() const { return witness_generation_; }
  // Empty, or the history of a log that has the epoch of the last commit.
  [[nodiscard]] const EpochHistory& get_commit_history() const { return commit_history_; }
  [[nodiscard]] bool is_disk_working() const { return store_.is_disk_working(); }
  [[nodiscard]] bool has_record() const { return get_state().record.pair_id != PairId{}; }

  [[nodiscard]] ContinuityId get_offered_id() const {
    return select_offered_id(store_.get_synced().state, context_.self.continuity_id);
  }
  // Adds the stored state to `inspection`. Precondition: has_record().
  void complete_inspection(NodeInspection& inspection) const;

  // See apply_record(). Throws DecodeError if `record` is invalid or of another pair.
  void adopt_record(const Configuration& record);
  // `position` is published, and `history` is empty or that of a log with its epoch. Cheap enough
  // for every commit.
  void advance_last_commit(Position position, const EpochHistory& history);
  // Suspends until the current state is on disk, or until `deadline`.
  void sync_state(TimePoint deadline = TimePoint::max());

  void accept_subscription(const VoterSubscription& subscription,
                           std::unique_ptr<PeerChannel> channel);
  // For the proposer in this process. The reply may arrive during the call.
  void handle_own_request(const VoterRequest& request) { handle_request(own_sender_, request); }
  void handle_tick();

 private:
  struct Sender {
    VoterSubscription identity;
    std::unique_ptr<PeerChannel> channel;  // Null for this process.
    std::optional<RecordId> record_id;     // From its last request, as are the next two.
    TimePoint request_time;
    TimePoint delay_time;
    // A vote is due when the state with this sequence number is synced.
    std::optional<std::uint64_t> vote_sequence_number;
    std::optional<Position> awaited_commit;  // A reply is due when this one is synced.
  };

  void handle_request(Sender& sender, const VoterRequest& request);
  [[nodiscard]] bool is_clone(const Sender& sender) const;
  [[nodiscard]] VoterReply make_reply(const Sender& sender) const;
  void send_reply(const Sender& sender, const VoterReply& reply) const;
  void send_vote_if_due(Sender& sender);
  void handle_sync();

  NodeContext& context_;
  PairId pair_id_;
  Handlers handlers_;
  EpochHistory commit_history_;
  DiskGeneration witness_generation_;
  Sender own_sender_;
  std::list<Sender> senders_;
  TimePoint next_progress_time_;
  ContinuityId announced_id_{};  // get_offered_id() after the last sync.
  Signal synced_{context_.scheduler};
  VoterStore store_;
};

}  // namespace holdfast
