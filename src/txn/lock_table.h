#pragma once

#include <functional>
#include <vector>

#include "common/digest.h"
#include "stream/record_writer.h"
#include "txn/deadlock_detector.h"
#include "txn/deadlock_error.h"
#include "txn/lock_state.h"

namespace holdfast {

enum class LockResult { kGranted, kQueued, kUnavailable };

// The primary's lock decisions. Each is appended to the stream and applied to the LockState.
//
// Invariants: locks that overlap and belong to different sessions have compatible modes; a request
// is not granted before an earlier conflicting one, unless that order alone would be a deadlock.
//
// A *turn* is a session-scope lock on a key of a tree. A statement queues for it to get its
// position among all waiters for that key before it knows which lock it will need, if any. A
// session has at most one, and loses it when its step ends or when it waits for another key.
//
// A waiter is *inactive* until its statement calls acquire_lock() for it on this node, as after a
// takeover. It holds its position in the queue, but is not granted.
//
// Only acquire_lock() suspends. Work that grows with the number of waiters runs in the background.
class LockTable {
 public:
  explicit LockTable(Scheduler& scheduler);

  void set_record_writer(RecordWriter& writer) { writer_ = &writer; }
  // `finder` supplies the names in deadlock errors, so a request may suspend before it throws
  // 40P01.
  void set_relation_finder(RelationFinder finder) { find_relation_ = std::move(finder); }

  // After kQueued, `grant_signal` is notified when the session is no longer a waiter. A session
  // that repeats its queued request after a takeover keeps its position. Throws 40P01 instead of
  // queuing a request that would deadlock. If the search for that takes more than one step, kWait
  // suspends on `grant_signal` until it has ended, and kNoWait does not pass the queue.
  // A request that has to queue gets `earlier_ticket`, which an ended wait of the session has had.
  [[nodiscard]] LockResult acquire_lock(SessionId session_id, const LockRequest& request,
                                        WaitPolicy policy, Signal& grant_signal,
                                        std::optional<Ticket> earlier_ticket = {});
  // Returns whether another session holds or awaits a lock that conflicts with `request`.
  [[nodiscard]] bool is_contended(SessionId session_id, const LockRequest& request) const;
  // Precondition: the session holds `request`, or it is not contended.
  void grant_available_lock(SessionId session_id, const LockRequest& request) {
    if (!state_.is_held(session_id, request)) emit_record({session_id, GrantRecord{request}});
  }

  // See index_build_gate.h.
  void mark_for_index_build(SessionId session_id, IndexBuildId build_id);

  // Makes `request` an inactive waiter, so that later conflicting requests and writes queue behind
  // it until acquire_lock() is called for it. Has no effect if the session is a waiter already.
  void reserve_queue_position(SessionId session_id, const LockRequest& request);
  // Turns an implicit lock of `writer_id` into an explicit one, so that others can queue for it.
  // Returns false, with no effect, if it conflicts with a holder, or with a waiter for which
  // `writer_id` may be waiting: no search would find a deadlock that this caused.
  bool grant_implicit_lock(SessionId writer_id, const LockRequest& request);

  // These have no effect if there is nothing to remove, and grant what becomes available.
  void cancel_wait(SessionId session_id);
  void release_turn(SessionId session_id);
  void release_transaction_locks(SessionId session_id, SavepointNumber first_number = {},
                                 std::optional<SavepointNumber> end_number = {});
  // Has no effect if the groups from `first_number` on have more than `max_lock_count` locks.
  void release_transaction_locks_if(SessionId session_id, SavepointNumber first_number,
                                    std::size_t max_lock_count,
                                    absl::FunctionRef<bool(const LockRequest&)> should_release);
  // These two apply to the advisory locks in session scope.
  void release_advisory_lock(SessionId session_id, std::string_view key, LockMode mode);
  void release_advisory_locks_if(SessionId session_id,
                                 absl::FunctionRef<bool(const LockRequest&)> should_release);
  void release_all_locks(SessionId session_id);

  // These two append no record of their own: every node calls them when it publishes the commit
  // that prepares a transaction, or that ends a prepared one.
  void transfer_locks(SessionId session_id, SessionId holder_id);
  void release_holder_locks(SessionId holder_id);

  // Ends, without a grant, the waits for the locks of `session_id` in `space`, which must be
  // kTransactionLockSpace.
  void wake_waiters(SessionId session_id, TreeId space);

  // Before a cycle through the session fails a request, `release` runs once, and may release locks
  // of the session. Null removes it.
  void set_deadlock_handler(SessionId session_id, std::function<void()> release);
  // Lets a waiter on `cycle` pass its queue, or if none can, fails the first one, which must be
  // active. Of a cycle across pairs, `cycle` has one wait.
  void break_cycle(WaitPath cycle);

  // Returns, in ascending order, the sessions that hold or queued earlier for a lock that conflicts
  // with the one that `session_id` awaits.
  [[nodiscard]] std::vector<SessionId> find_blockers(SessionId session_id) const;
  [[nodiscard]] std::size_t get_memory_size(SessionId session_id) const;
  void add_to_digest(SessionId session_id, Digest& digest) const;
  [[nodiscard]] LockState& get_state() { return state_; }
  [[nodiscard]] const LockState& get_state() const { return state_; }

 private:
  [[nodiscard]] bool is_queued(SessionId session_id, const LockRequest& request) const;
  [[nodiscard]] bool has_conflicting_holder(SessionId session_id, const LockRequest& request) const;
  // Returns whether only waiters block `request`, which may themselves wait for `session_id`.
  [[nodiscard]] bool can_pass_queue(SessionId session_id, const LockRequest& request) const;
  // Returns whether a grant of `request` may make a waiter wait for `writer_id`, who waits for it.
  [[nodiscard]] bool may_close_cycle(SessionId writer_id, const LockRequest& request) const;
  // Adds an inactive waiter, which replaces the session's inherited one.
  void enqueue_request(SessionId session_id, const LockRequest& request, Ticket new_ticket);
  // Grants the queued request if it can. Throws 40P01.
  void activate_waiter(SessionId session_id, WaitPolicy policy, Signal& grant_signal);
  // Releases the session's turn if the session waits for another key.
  void release_unrelated_turn(SessionId session_id);
  void emit_record(const LockRecord& record);
  void emit_removal(const LockRecord& record);
  // Calls `remove`, which takes locks or a queue entry from the session, and reconsiders the
  // waiters that are attached to it.
  void apply_removal(SessionId session_id, absl::FunctionRef<void()> remove);
  // Grants the queued request, or attaches the waiter to a session that blocks it.
  [[nodiscard]] std::optional<SessionId> find_blocker(const Waiter& waiter) const;
  void reconsider_waiter(Waiter& waiter);
  // Like reconsider_waiter(), but later if the search for a holder would be slow now.
  void reconsider_dependent(Waiter& waiter);
  // Empties `dependents`: reconsiders the first few, and defers the others.
  void reconsider_dependents(WaiterList& dependents);
  void defer_waiters(WaiterList& waiters);
  void reconsider_deferred_waiters(Scheduler& scheduler);
  void defer_waiters_after_cleanups(Scheduler& scheduler);
  // Breaks the cycles through the session that one step can find. Returns whether none remains.
  bool resolve_cycles(SessionId session_id);
  // Returns whether a waiter on `cycle` had a handler. The cycle may have remained.
  bool run_deadlock_handler(const WaitPath& cycle);

  LockState state_;
  RecordWriter* writer_ = nullptr;
  RelationFinder find_relation_;
  absl::flat_hash_map<SessionId, std::function<void()>> deadlock_handlers_;
  WaiterList deferred_waiters_;
  WaiterList cleanup_waiters_;  // They are deferred once the released locks have left the index.
  Signal waiter_deferred_;
  Signal cleanup_awaited_;
  DeadlockDetector detector_;
  Task deferral_task_;
  Task cleanup_task_;
};

}  // namespace holdfast
