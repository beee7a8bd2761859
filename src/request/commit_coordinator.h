#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "request/branch_services.h"
#include "txn/transaction_manager.h"
#include "txn/write_list_applier.h"

namespace holdfast {

// Takes transactions from their last write to publication or refusal.
//
// The outcome of a commit is decided by the transaction table alone, so the wait can start over on
// a new primary: a transaction that is absent was published, one with a pending commit record must
// wait, and any other may append a record or roll back.
class CommitCoordinator final : public ListCommitter {
 public:
  CommitCoordinator(TransactionManager& transactions, Duration standby_wait_timeout);

  void set_commits_enabled(bool is_enabled);
  // Called at a takeover or an eviction. However long that took, a spare gets time to be admitted.
  void postpone_refusals();
  [[nodiscard]] bool are_commits_enabled() const { return is_enabled_; }

  // Delays new commit records, except those that prepare a transaction or end a prepared one, until
  // resume_commits() but for at most kMaxPauseTime. See global_snapshot.h.
  static constexpr Duration kMaxPauseTime = std::chrono::milliseconds(100);
  void pause_commits(SessionId session_id);
  void resume_commits(SessionId session_id);
  [[nodiscard]] bool is_paused_by(SessionId session_id) const;

  // Write thread. Calls `prepare` unless the transaction is prepared, and ends the transaction.
  // Returns whether it had writes.
  //
  // Returns once the session's writes are published. Throws, with no commit record pending, if the
  // session is interrupted or has no standby `standby_wait_timeout` after `start_time`. COMMIT
  // PREPARED and ROLLBACK PREPARED have no such timeout.
  bool commit_transaction(SessionId session_id, Interrupts& interrupts, TimePoint start_time,
                          absl::FunctionRef<void()> prepare);

  // For `prepare`, which must not wait for a lock afterwards. Suspends until each transaction that
  // has called this earlier has appended its commit record or has failed.
  void wait_for_turn(SessionId session_id, Interrupts& interrupts);

  // Returns whether the transaction has stored its outcome, which is its last write.
  [[nodiscard]] bool is_prepared(SessionId session_id) const {
    return transactions_.versions.has_written_system_tree(session_id, kCommitOutcomeTree);
  }

  // A list that is refused or voided is followed by a call of commit_transaction().
  [[nodiscard]] bool can_commit_list(SessionId session_id) const override;
  void commit_list(SessionId session_id, Completion completion) override;
  void cancel_list_commits() override { list_commits_.clear(); }

  BranchServices branch_services;

 private:
  struct ListCommit {
    SessionId session_id;
    Completion completion;
  };

  struct Turn {
    SessionId session_id;
    Signal* signal;
    Duration wait_time{};
  };

  void finish_list_commits();
  void collect_unappended_notifiers();
  // Returns whether the session has notified after a transaction that has yet to append its commit
  // record.
  [[nodiscard]] bool is_behind_notifier(SessionId session_id);
  [[nodiscard]] std::optional<SessionId> find_first_notifier();
  void wake_next_notifier();
  [[nodiscard]] bool has_turn(SessionId session_id) const {
    return !turns_.empty() && turns_.front().session_id == session_id;
  }
  // Has no effect unless the session has or awaits its turn.
  void end_turn(SessionId session_id);
  // Forgets the pauses that have expired. Returns the end of the first remaining one.
  std::optional<TimePoint> find_pause_end();

  TransactionManager& transactions_;
  Duration standby_wait_timeout_;
  bool is_enabled_ = false;
  TimePoint earliest_refusal_time_;
  absl::btree_map<SessionId, TimePoint> pause_end_times_;
  absl::btree_map<SessionId, Signal*> waiters_;
  std::deque<Turn> turns_;
  // The transactions that had taken their turn, and had no commit record, when commits were last
  // enabled. By their last write set, and thus in the order of their turns.
  absl::btree_map<WriteId, SessionId> unappended_notifiers_;
  std::deque<ListCommit> list_commits_;  // In the order of their commit records.
  Timer list_timer_{transactions_.scheduler.get_loop(), [this] { finish_list_commits(); }};
};

}  // namespace holdfast
