#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <deque>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/latch.h"
#include "common/record_log.h"
#include "common/scheduler.h"
#include "txn/index_build_lock.h"
#include "txn/key_owner_table.h"
#include "txn/lock_index.h"
#include "txn/lock_records.h"
#include "txn/session_map.h"
#include "txn/table_lock_index.h"
#include "txn/waiter_index.h"

namespace holdfast {

// The locks of one transaction that have the same savepoint number.
struct LockGroup {
  LockOwner owner{};  // Of its index entries, which name the session that requested them.
  RecordLog<LockRequest> requests;
  // This many of the first requests are in the shared index, and the rest in `private_index`.
  std::uint32_t shared_lock_count = 0;
  std::unique_ptr<LockIndex> private_index;
  std::vector<KeyOwnerTable::SlotIndex> exposed_slots;  // In LockState::get_held_keys().
};

// Repeats what a release needs of `group`, so that releasing millions of groups reads one array.
struct LockGroupEntry {
  std::unique_ptr<LockGroup> group;
  std::size_t memory_size = 0;
  std::size_t lock_count = 0;
  bool has_exposed_keys = false;
};
using LockGroups = boost::container::small_flat_map<SavepointNumber, LockGroupEntry, 1>;

struct HeldTableLock {
  TreeId table_id;
  LockMode mode;
  SavepointNumber savepoint_number;
  std::uint32_t holder_index;  // In the TableLockIndex.
};

struct HeldIndexBuildLock {
  IndexBuildId build_id;
  LockMode mode;
  SavepointNumber savepoint_number;
};

struct SessionLocks {
  // A copy of those in `transaction_locks`, which every statement asks for again.
  absl::InlinedVector<HeldTableLock, 4> table_locks;
  LockGroups transaction_locks;
  std::uint64_t transaction_number = 0;  // Identifies those groups on this node.
  std::size_t transaction_memory_size = 0;
  // Bloom filters of the keys in `transaction_locks`, and of the spaces of its ranges. They spare
  // most new requests the search for a lock that covers them.
  std::uint64_t key_filter = 0;
  std::uint64_t range_space_filter = 0;
  std::uint64_t space_filter = 0;                     // Of its keys and ranges.
  std::vector<HeldIndexBuildLock> index_build_locks;  // A copy, in the order of their grants.
  std::set<std::string> session_requests;             // Encoded LockRequests.
  std::optional<std::string> turn_request;  // The one of those that is a turn; see LockTable.
  std::unique_ptr<Waiter> waiter;
  // Waiters to reconsider when this session releases a lock or leaves a queue. Not mirrored.
  WaiterList dependents;
  // Earlier requests no longer wait for this session's lock in kTransactionLockSpace. Not mirrored.
  Ticket wake_ticket{};

  [[nodiscard]] bool holds_locks() const {
    return !transaction_locks.empty() || !session_requests.empty();
  }
};

// Returns the encoded LockRequest to report for `locks.waiter`, which must exist. The holder of a
// turn waits for the transaction that has written the turn's key, and that key is reported.
const std::string& get_awaited_request(const SessionLocks& locks);

// A position among the locks that a session holds, which stays valid while they change.
struct HeldLockCursor {
  std::string session_request;  // The last one that was read.
  // Of the group that is being read. Generation 0: none yet.
  std::uint32_t generation = 0;
  SavepointNumber savepoint_number{};
  RecordLog<LockRequest>::Cursor position;
  std::size_t remaining_count = 0;
};

// Who holds and who waits for what. It changes only by applying lock records and decides nothing.
//
// Releasing a group of locks takes constant time: a background task removes its entries from the
// shared index. A large group has an index of its own, so that no search for a range walks over
// millions of locks that are released or that belong to the searching session.
class LockState {
 public:
  explicit LockState(Scheduler& scheduler);

  void apply_record(const LockRecord& record);
  // Gives the session's transaction-scope locks to `holder_id`, which has none. It visits only the
  // table locks.
  void transfer_transaction_locks(SessionId session_id, SessionId holder_id);
  // Releases every lock and drops every waiter. Their memory is freed in the background.
  void clear_locks();
  // Resets the fields that are not mirrored, for a primary that becomes a follower.
  void drop_primary_state();

  // Returns nullptr if the session neither holds nor awaits a lock, and has no statement state.
  [[nodiscard]] SessionLocks* find_session(SessionId session_id) const {
    return sessions_.find_value(session_id);
  }
  void prefetch_session(SessionId session_id) const { sessions_.prefetch_value(session_id); }
  [[nodiscard]] Waiter* find_waiter(SessionId session_id) const;
  // Returns whether the session holds the target of `request` in its scope, in at least its mode
  // and for at least as long.
  [[nodiscard]] bool is_held(SessionId session_id, const LockRequest& request) const;
  // These visit other sessions than `session_id`, and return whether `visit` stopped the search.
  bool find_conflicting_holders(SessionId session_id, const LockRequest& request,
                                absl::FunctionRef<bool(SessionId)> visit) const;
  bool find_conflicting_waiters(SessionId session_id, const LockRequest& request,
                                const WaiterFilter& filter, WaiterIndex::Visitor visit) const;
  [[nodiscard]] bool has_conflicting_waiter(SessionId session_id, const LockRequest& request,
                                            const WaiterFilter& filter = {}) const {
    return waiter_count_ > 0 &&
           find_conflicting_waiters(session_id, request, filter, [](SessionId) { return true; });
  }
  // See WaiterIndex for these two.
  [[nodiscard]] std::optional<SessionId> find_predecessor(const Waiter& waiter) const {
    return waiter_index_.find_predecessor(waiter);
  }
  void set_searched(Waiter& waiter, bool is_searched) {
    waiter_index_.set_searched(waiter, is_searched);
  }
  // Returns the session's next lock, which may point into `cursor`. It may omit locks that were
  // granted after the first call for `cursor`.
  std::optional<LockRequest> read_next_lock(SessionId session_id, HeldLockCursor& cursor) const;

  // Some of the keys on which a transaction holds kForNoKeyUpdate or kForUpdate. A key leaves in
  // the step that releases it. Thread-safe, and not mirrored.
  [[nodiscard]] const KeyOwnerTable& get_held_keys() const { return held_keys_; }
  // These two add the key of `request` to that table, if it is such a key and there is room. The
  // first is for a lock that `holder_id` has just got, and the second searches for the holder.
  void expose_lock(SessionId holder_id, const LockRequest& request);
  void expose_holder(const LockRequest& request);

  // Returns whether a search for the holders of `request` would pass so many released locks that it
  // should wait for their cleanup.
  [[nodiscard]] bool is_search_slow(SessionId session_id, const LockRequest& request) const;
  // Calls `pause`, which suspends, until the locks released so far have left the index.
  void wait_for_cleanup(absl::FunctionRef<void(Duration)> pause) const;

  // Passes `consume` the records that recreate the session's locks. `consume` may suspend; locks
  // that change meanwhile have records of their own.
  void produce_image(SessionId session_id,
                     absl::FunctionRef<void(const LockRecord&)> consume) const;

  // Returns whether any session holds or awaits a table lock that conflicts with a plain SELECT's.
  [[nodiscard]] bool has_exclusive_table_request() const {
    return exclusive_table_request_count_ > 0;
  }
  // A *strong* table lock conflicts with that of a write.
  [[nodiscard]] bool has_strong_table_request() const { return strong_table_request_count_ > 0; }
  [[nodiscard]] std::uint64_t get_strong_table_release_count() const {
    return strong_table_release_count_;
  }
  // See index_build_gate.h for these three. The last counts all marks that were ever granted.
  [[nodiscard]] const std::vector<IndexBuildId>& get_index_gates() const { return index_gates_; }
  [[nodiscard]] std::vector<IndexBuildId> list_index_marks(SessionId session_id) const;
  [[nodiscard]] std::uint64_t get_index_mark_count() const { return index_mark_count_; }
  [[nodiscard]] Ticket get_next_ticket() const { return next_ticket_; }
  // Counts the transactions that hold a lock, which includes all that have written.
  [[nodiscard]] std::uint64_t get_transaction_count() const { return transaction_count_; }
  [[nodiscard]] std::uint64_t get_lock_count() const { return lock_count_; }
  // Visits every session that has a lock, unless there is no waiter.
  [[nodiscard]] std::vector<SessionId> list_waiting_sessions() const;
  [[nodiscard]] std::uint64_t get_waiter_count() const { return waiter_count_; }
  // Counts the locks and the nodes of the WaiterIndex that searches have visited.
  [[nodiscard]] std::uint64_t get_visit_count() const {
    return visit_count_ + waiter_index_.get_visit_count();
  }
  // Of the locks of all transactions, and the calls of all statements.
  [[nodiscard]] std::size_t get_total_memory_size() const { return total_memory_size_; }

 private:
  struct GroupKey {
    std::uint64_t transaction_number;
    SavepointNumber savepoint_number;
  };

  struct Holding {
    SessionId session_id;
    SavepointNumber savepoint_number;
  };

  // Returns the session that holds the index entries of `owner`, or nothing if they are released.
  [[nodiscard]] std::optional<Holding> find_holding(LockOwner owner) const;
  // Like LockIndex::find_covering_locks(), for all indexes.
  bool find_covering_locks(SessionId session_id, const SessionLocks& locks,
                           const LockRequest& request, unsigned mode_mask,
                           LockIndex::HolderVisitor visit) const;
  [[nodiscard]] bool is_in_group(const SessionLocks& locks, const LockGroup& group,
                                 const LockRequest& request) const;
  void insert_group_lock(SessionId session_id, SessionLocks& locks, LockGroup& group,
                         const LockRequest& request);
  // These two count the table locks that are held or awaited.
  void add_table_request(LockMode mode);
  void remove_table_request(LockMode mode);
  void apply_grant(SessionId session_id, SessionLocks& locks, const LockRequest& request);
  void apply_enqueue(SessionId session_id, SessionLocks& locks, const EnqueueRecord& record);
  void apply_dequeue(SessionLocks& locks);
  void apply_transaction_release(SessionLocks& locks, const ReleaseTransactionLocksRecord& record);
  void apply_session_release(SessionId session_id, SessionLocks& locks, const LockRequest& request);
  void erase_from_index(const LockGroup& group, absl::FunctionRef<void()> after_each);
  void free_released_locks();

  Scheduler& scheduler_;
  LockIndex index_;  // Has no table locks.
  TableLockIndex table_index_;
  alignas(kFalseSharingSize) KeyOwnerTable held_keys_;
  alignas(kFalseSharingSize) WaiterIndex waiter_index_;
  std::vector<const LockGroup*> large_groups_;  // Held, and with a private index.
  SessionMap<SessionLocks> sessions_;
  // By generation, of the groups that are held or in `released_locks_`.
  absl::flat_hash_map<std::uint32_t, GroupKey> group_keys_;
  absl::flat_hash_map<std::uint64_t, SessionId> holders_by_transaction_number_;
  std::deque<std::unique_ptr<LockGroup>>
      released_locks_;                   // Still in the index, but without effect.
  std::uint64_t freed_group_count_ = 0;  // Of those that have left `released_locks_`.
  std::uint32_t last_generation_ = 0;
  std::uint64_t last_transaction_number_ = 0;
  Ticket next_ticket_{1};
  std::uint64_t transaction_count_ = 0;
  std::uint64_t lock_count_ = 0;
  std::uint64_t waiter_count_ = 0;
  std::uint64_t exclusive_table_request_count_ = 0;
  std::uint64_t strong_table_request_count_ = 0;
  std::uint64_t strong_table_release_count_ = 0;
  std::vector<IndexBuildId> index_gates_;
  std::uint64_t index_mark_count_ = 0;
  std::size_t total_memory_size_ = 0;
  mutable std::uint64_t visit_count_ = 0;
  Signal released_;
  Task cleanup_task_;
};

}  // namespace holdfast
