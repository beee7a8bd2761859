#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "distributed/branch_session.h"

namespace holdfast {

// The client of one distributed database, for one thread. It pools the sessions that no connection
// needs at present, so their number follows that of the connections, and not that times the pairs.
// It must outlive its RoutedSessions.
class DatabaseClient final : private BranchObserver {
 public:
  // `pairs` are in the order of PairIndex, and must outlive the client.
  DatabaseClient(EventLoop& loop, std::vector<PairClient*> pairs);

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  [[nodiscard]] const std::vector<PairClient*>& get_pairs() const { return pairs_; }
  [[nodiscard]] bool has_pair(const PairClient& client) const {
    return std::ranges::count(pairs_, &client) > 0;
  }
  [[nodiscard]] bool is_pair_serving(PairIndex pair) const;
  // Returns the pairs in turn, but one without a primary only if none has one.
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

  EventLoop& loop_;
  std::vector<PairClient*> pairs_;
  std::size_t last_chosen_index_ = 0;
  std::map<BranchCredentials, LoginPool> pools_;
  absl::flat_hash_map<const BranchSession*, NotifyingSession> notifying_sessions_;
  absl::flat_hash_map<std::string, std::weak_ptr<const SessionProfile>> profiles_by_signature_;
  Timer expiry_timer_{loop_, [this] { expire_unused(); }};
};

}  // namespace holdfast
