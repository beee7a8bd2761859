#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "distributed/branch_session.h"
#include "distributed/decision_relay.h"

namespace holdfast {

struct DatabasePair {
  PairClient* client = nullptr;  // May be null if the pair is not active.
  PairState state{};
};

// The client of one distributed database, for one thread. It pools the sessions that no connection
// needs at present, so their number follows that of the connections, and not that times the pairs.
// It must outlive its RoutedSessions.
class DatabaseClient final : private BranchObserver {
 public:
  // How often it closes unused sessions, and moves idle connections from removed pairs.
  static constexpr Duration kMaintenanceInterval = std::chrono::seconds(1);

  // `pairs` are in the order of PairIndex.
  DatabaseClient(EventLoop& loop, const std::vector<DatabasePair>& pairs);

  // A pair keeps its earlier client if it now has none, since sessions may remain there.
  void update_pairs(const std::vector<DatabasePair>& pairs);
  // Moves the idle connections from a pair that has left the database.
  void remove_pair(PairIndex pair);
  // Precedes the destruction of `client`. Precondition: no RoutedSession uses it.
  void forget_pair(const PairClient& client);

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  // Returns null if the gateway does not know the pair.
  [[nodiscard]] PairClient* find_client(PairIndex pair) const {
    return to_integer(pair) < pairs_.size() ? pairs_[to_integer(pair)].client : nullptr;
  }
  [[nodiscard]] bool has_active_pair(const PairClient& client) const;
  // Starts as a guess, and learns from redirects.
  [[nodiscard]] PairIndex predict_owner(ShardNumber shard) const {
    return shard_map_.get_owner(shard);
  }
  void learn_owner(const ShardAssignment& assignment);
  [[nodiscard]] bool is_pair_active(PairIndex pair) const;
  [[nodiscard]] bool is_pair_removed(PairIndex pair) const;
  [[nodiscard]] bool is_pair_serving(PairIndex pair) const;
  // Returns the active pairs that have a primary in turn, or else the first pair.
  PairIndex choose_pair();

  // Both return one object for equal arguments. A login lasts as long as the client.
  BranchLogin& intern_login(const BranchCredentials& credentials);
  ProfilePointer intern_profile(SessionProfile profile);

  std::unique_ptr<BranchSession> create_session(PairIndex pair, BranchLogin& login);
  // Prefers an idle session, and among those one that has `profile`.
  std::unique_ptr<BranchSession> acquire_session(PairIndex pair, BranchLogin& login,
                                                 const ProfilePointer& profile);
  // Precondition: the session has no state of its connection once its notifications have run.
  void release_session(std::unique_ptr<BranchSession> session);
  // Ends the session, but not before its notifications have run.
  void close_session(std::unique_ptr<BranchSession> session);
  // Ends the idle sessions. Returns whether none is still running a notification.
  bool close_idle_sessions();

 private:
  struct IdleSession {
    std::unique_ptr<BranchSession> session;
    const SessionProfile* profile;
    TimePoint release_time;
  };
  using IdleSessions = std::deque<IdleSession>;  // Oldest first.

  struct LoginPool : BranchLogin {
    std::map<PairIndex, IdleSessions> idle_sessions;
  };

  struct NotifyingSession {
    std::unique_ptr<BranchSession> session;
    bool is_reusable;
  };

  void handle_branch_reply(BranchSession& branch, ReplyStatus status,
                           std::string_view payload) override;
  static IdleSessions& get_idle_sessions(PairIndex pair, BranchLogin& login);
  void close_sessions_released_before(TimePoint time);
  void expire_unused();
  void leave_removed_pairs();
  void offer_relay();

  EventLoop& loop_;
  std::vector<DatabasePair> pairs_;
  ShardMap shard_map_;
  std::size_t last_chosen_index_ = 0;
  std::map<BranchCredentials, LoginPool> pools_;
  absl::flat_hash_map<const BranchSession*, NotifyingSession> notifying_sessions_;
  absl::flat_hash_map<std::string, std::weak_ptr<const SessionProfile>> profiles_by_signature_;
  DecisionRelay relay_{*this};
  Timer expiry_timer_{loop_, [this] { expire_unused(); }};
};

}  // namespace holdfast
