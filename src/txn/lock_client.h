#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "storage/tree_access.h"
#include "txn/key_range.h"
#include "txn/lock_mode.h"
#include "txn/transaction_quota.h"
#include "txn/version_resolver.h"

namespace holdfast {

// What the attempts of LockClient::try_lock_key_with_backoff() for one key have learned.
struct LockBackoff {
  using Holder = std::uint64_t;  // SessionLocks::transaction_number.

  Duration timeout = std::chrono::milliseconds(20);  // Of the next attempt.
  Duration wait_time{};
  absl::flat_hash_set<Holder> blockers;  // Of the last attempt that used its timeout.
};

// What an insert does with an entry that has its key.
enum class ConflictUse : std::uint8_t {
  kLock,
  // It only reports or skips the duplicate. So it waits for the entry's writer outside the key's
  // queue, if that writer only updates the entry or a request for the row's lock is in the queue.
  kTest,
};

// No stored key is longer than kMaxKeySize, so one more byte preserves every comparison with one.
inline std::string_view truncate_bound(std::string_view key) {
  return key.substr(0, kMaxKeySize + 1);
}

inline LockTarget make_lock_target(const KeyRange& range) {
  const LockTarget target = LockTarget::make_range(range);
  return {target.kind, truncate_bound(target.begin), truncate_bound(target.end)};
}

// One statement's lock requests and waits. Any call may suspend, unless it says otherwise, and may
// throw SqlException for a cancel, a timeout, a deadlock or a limit. A worker's request goes into a
// write list, unless the worker knows that the transaction has the lock. Only a wait needs a call.
class LockClient {
 public:
  // `lock_timeout` is zero for none. Transaction-scope locks get `savepoint_number`.
  LockClient(StatementTask& task, const VersionResolver& resolver, TransactionQuota& quota,
             Duration lock_timeout, SavepointNumber savepoint_number)
      : task_(task),
        resolver_(resolver),
        quota_(quota),
        lock_timeout_(lock_timeout),
        savepoint_number_(savepoint_number) {}

  // The lock functions return false only with kNoWait. `space` is a tree or a lock space.
  bool lock_key(TreeId space, std::string_view key, LockMode mode,
                WaitPolicy policy = WaitPolicy::kWait, LockScope scope = LockScope::kTransaction);
  // These two precede a kLocking read. They are granted only after the transactions that have
  // written an entry in the target have ended, and let those pass in the meantime.
  bool lock_entry(TreeId tree_id, std::string_view key, LockMode mode,
                  WaitPolicy policy = WaitPolicy::kWait);
  bool lock_range(TreeId space, const KeyRange& range, LockMode mode,
                  WaitPolicy policy = WaitPolicy::kWait);

  // For SKIP LOCKED. Defined in lock_client_candidates.cpp; only the first suspends.

  // Like lock_key() with kNoWait, but also fails for a row that a concurrent list is about to lock.
  bool try_lock_candidate(TreeId tree_id, std::string_view key, LockMode mode);
  // Returns true only if that call would fail.
  [[nodiscard]] bool is_candidate_taken(TreeId tree_id, std::string_view key, LockMode mode);
  // A faster test that finds fewer of those rows. It is valid only while the second holds.
  [[nodiscard]] bool is_held_or_claimed(TreeId tree_id, std::string_view key);
  [[nodiscard]] bool can_use_held_keys(TreeId tree_id, LockMode mode) const;
  // Called when no candidate is left. Only the write thread can tell if one that a concurrent list
  // had chosen is still free.
  void finish_candidates() {
    if (std::exchange(has_skipped_claim_, false)) task_.abandon_write_list();
  }

  [[nodiscard]] Duration get_lock_timeout() const { return lock_timeout_; }
  void set_lock_timeout(Duration timeout) { lock_timeout_ = timeout; }
  // Returns whether a request of the statement has waited, failed or closed a deadlock.
  [[nodiscard]] bool has_met_conflict() const { return has_met_conflict_; }
  // Counts the lock requests of the statement that had to wait.
  [[nodiscard]] std::uint64_t get_lock_wait_count() const { return lock_wait_count_; }
  // Like lock_key(), but stays in the queue only briefly at a time, so that later requests pass.
  // The attempts grow longer until they outlast the usual holder. The lock is provisional: the
  // caller releases it, after a lock_key() if it is to last. For the write thread.
  // Precondition: the session has a lock on `key`.
  void lock_key_with_backoff(TreeId space, std::string_view key, LockMode mode,
                             absl::FunctionRef<void()> prepare_attempt);
  // Waits, outside the queue, until the transactions that now block such a request have ended.
  // Returns whether it has then got the provisional lock at once. Has the same precondition.
  bool wait_for_current_holders(TreeId space, std::string_view key, LockMode mode,
                                absl::FunctionRef<void()> prepare_attempt);
  // Makes one attempt of lock_key_with_backoff(), and ignores lock_timeout.
  bool try_lock_key_with_backoff(TreeId space, std::string_view key, LockMode mode,
                                 LockBackoff& backoff);
  // Also removes a queue entry. A restarted statement may inherit either. For the write thread.
  void release_provisional_lock();
  // Returns whether another session holds or awaits a lock that conflicts with `mode` on `key`.
  [[nodiscard]] bool is_key_contended(TreeId space, std::string_view key, LockMode mode);
  // See LockState. Never suspends.
  [[nodiscard]] bool has_exclusive_table_request() const;
  // Returns false only if the transaction has no write that precedes a mark of a build
  // that the statement sees as committed. See index_build_gate.h. Never suspends.
  [[nodiscard]] bool may_have_index_marks() const;
  [[nodiscard]] SavepointNumber get_savepoint_number() const { return savepoint_number_; }
  void set_savepoint_number(SavepointNumber number) { savepoint_number_ = number; }
  // Precedes a volatile routine. The first call outside a write list runs `start_group`, which
  // gives later locks a new savepoint number. See lock_claims.h. Suspends in a restart.
  void start_routine_group(absl::FunctionRef<std::optional<SavepointNumber>()> start_group);
  // See LockTable::find_blockers().
  [[nodiscard]] std::vector<SessionId> find_blockers(SessionId session_id) {
    return task_.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
      return task_.get_manager().locks.find_blockers(session_id);
    });
  }
  [[nodiscard]] const LockState& get_lock_state() const {
    task_.assert_write_thread();
    return task_.get_manager().locks.get_state();
  }

  // For SnapshotReader and RowWriter: the waits for the writers of entries, which hold no lock on
  // them. Defined in lock_client_writers.cpp.

  // Both apply to the transaction of `write_set`. See transaction_lock.h.
  void create_transaction_lock(const WriteSet& write_set) HOLDFAST_ON_WRITE_THREAD;
  void wait_for_transaction(const WriteSet& write_set, ReadMode mode) HOLDFAST_ON_WRITE_THREAD;
  // `write_set` blocks a read of the tree entry `stored_entry`.
  void wait_for_writer(TreeId tree_id, std::string_view key, std::string_view stored_entry,
                       const WriteSet& write_set, ConflictUse use) HOLDFAST_ON_WRITE_THREAD;
  [[nodiscard]] bool find_committed_duplicate(TreeId tree_id, std::string_view stored_entry,
                                              const WriteSet& write_set, ConflictUse use,
                                              Entry& entry) const HOLDFAST_ON_WRITE_THREAD;
  [[nodiscard]] bool holds_key_lock(TreeId tree_id,
                                    std::string_view key) const HOLDFAST_ON_WRITE_THREAD;
  void wait_for_turn(TreeId tree_id, std::string_view key) HOLDFAST_ON_WRITE_THREAD;
  bool acquire_lock(const LockRequest& request, WaitPolicy policy,
                    std::optional<Ticket> earlier_ticket = {}) HOLDFAST_ON_WRITE_THREAD;

 private:
  // The last wait outside a key's queue. One for each later writer could starve the statement.
  struct UnqueuedWait {
    TreeId tree_id;
    std::string key;
    WriteId transaction_id;
    std::optional<Ticket> ticket;  // Of the first such wait. It is the key's position in the queue.
  };

  // Calls submit_request(), and adds `request` to the step's SnapshotLog.
  template <typename Function>
  bool request_lock(const LockRequest& request, WaitPolicy policy, WriterWait writer_wait,
                    const Function& take_lock);
  // Runs `take_lock` on the write thread, unless a worker gets the lock without a call.
  template <typename Function>
  bool submit_request(const LockRequest& request, WaitPolicy policy, WriterWait writer_wait,
                      const Function& take_lock);
  // Adds `request` to the list being recorded, or else submits it as a list of its own.
  static bool try_lock_by_list(TransactionHandle& handle, const LockRequest& request,
                               WaitPolicy policy, WriterWait writer_wait);
  [[nodiscard]] bool is_held_by_other(TreeId tree_id, std::string_view key) const;
  [[nodiscard]] bool is_claimed_by_other(TreeId tree_id, const KeyOwnerTable::KeyHash& key);
  bool take_key_lock(const LockRequest& request, WaitPolicy policy) HOLDFAST_ON_WRITE_THREAD;
  bool take_range_lock(const LockRequest& request, WaitPolicy policy) HOLDFAST_ON_WRITE_THREAD;
  [[nodiscard]] bool can_meet_implicit_locks(const LockRequest& request,
                                             WaitPolicy policy) const HOLDFAST_ON_WRITE_THREAD;
  void make_lock_explicit(TreeId tree_id, const TreeCursor& cursor,
                          std::set<SessionId>& writer_ids) HOLDFAST_ON_WRITE_THREAD;
  bool has_inserted_key(TreeId tree_id, std::string_view key) HOLDFAST_ON_WRITE_THREAD;
  [[nodiscard]] bool wait_for_grant(std::optional<Duration> timeout) HOLDFAST_ON_WRITE_THREAD;
  // Separates two attempts, after a total wait of `wait_time`.
  void pause_attempts(TreeId space, std::string_view key,
                      Duration wait_time) HOLDFAST_ON_WRITE_THREAD;
  [[noreturn]] static void throw_lock_timeout();

  [[nodiscard]] bool is_updated(TreeId tree_id, std::string_view key,
                                std::string_view stored_entry) const HOLDFAST_ON_WRITE_THREAD;
  [[nodiscard]] bool has_skipped_queue(TreeId tree_id,
                                       std::string_view key) const HOLDFAST_ON_WRITE_THREAD;
  void wait_outside_queue(TreeId tree_id, std::string_view key,
                          const WriteSet& write_set) HOLDFAST_ON_WRITE_THREAD;
  [[nodiscard]] bool has_awaited_other_writer(TreeId tree_id, std::string_view key,
                                              const WriteSet& write_set) const
      HOLDFAST_ON_WRITE_THREAD;
  [[nodiscard]] bool has_queued_locker(TreeId tree_id,
                                       std::string_view key) const HOLDFAST_ON_WRITE_THREAD;

  StatementTask& task_;
  const VersionResolver& resolver_;
  TransactionQuota& quota_;
  Duration lock_timeout_;
  bool has_met_conflict_ = false;
  SavepointNumber savepoint_number_;
  std::uint64_t lock_wait_count_ = 0;
  bool has_skipped_claim_ = false;
  bool has_routine_group_ = false;
  std::unique_ptr<UnqueuedWait> unqueued_wait_;
};

}  // namespace holdfast
