#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "common/memory_budget.h"
#include "common/scheduler.h"
#include "common/sql_error.h"
#include "common/temporary_space.h"
#include "distributed/wait_graph.h"
#include "txn/attempt_table.h"
#include "txn/change_logger.h"
#include "txn/lock_table.h"
#include "txn/system_trees.h"
#include "txn/version_store.h"
#include "txn/write_list_statistics.h"

namespace holdfast {

class HelperPool;
class Interrupts;
class SlotManager;
struct IndexBuildProgress;

// The transactional state of one node. It belongs to the write thread; see worker_link.h.
struct TransactionManager {
  // `checkpoint` is a result of VersionStore::capture_checkpoint(), or empty. Called from a task.
  TransactionManager(Scheduler& task_scheduler, PageStore& pages, std::string_view checkpoint)
      : scheduler(task_scheduler),
        versions(scheduler, pages, memory_budget, checkpoint),
        locks(scheduler) {
    versions.set_holder_observer(
        {.on_prepared = std::bind_front(&LockTable::transfer_locks, &locks),
         .on_finished = std::bind_front(&LockTable::release_holder_locks, &locks)});
  }

  // Makes this node the one that produces records.
  void set_record_writer(RecordWriter& writer) {
    versions.set_record_writer(writer);
    locks.set_record_writer(writer);
    attempts.set_record_writer(writer);
  }

  // Precondition: the transaction has no commit record that is pending.
  void roll_back_transaction(SessionId session_id) {
    versions.abort_transaction(session_id);
    locks.cancel_wait(session_id);
    locks.release_transaction_locks(session_id);
    attempts.end_attempt(session_id);
  }

  // A queue entry remains after an error, or if a repeated step no longer needed its lock.
  void finish_step(SessionId session_id) {
    locks.cancel_wait(session_id);
    locks.release_turn(session_id);
    attempts.end_attempt(session_id);
  }

  // Undoes the writes from `first_write_id` on, and releases the locks from `number` on.
  void roll_back_to_savepoint(SessionId session_id, WriteId first_write_id,
                              SavepointNumber number) {
    versions.roll_back_writes(session_id, first_write_id);
    locks.cancel_wait(session_id);
    locks.release_transaction_locks(session_id, number);
    // Those who wait for a written entry read it again, and wait again if it is still written.
    locks.wake_waiters(session_id, kTransactionLockSpace);
  }

  // Suspends between two fragments of a large string.
  void pace_fragments() const {
    scheduler.yield_now();
    wait_for_short_backlog();
  }

  void prefetch_session(SessionId session_id) const {
    versions.get_table().prefetch_transaction(session_id);
    locks.get_state().prefetch_session(session_id);
  }

  // Brings the budget up to date with the undo and the locks.
  void charge_memory() const {
    memory_charge.set_size(versions.get_table().get_memory_size() +
                           versions.get_prepared_transactions().get_lock_size() +
                           locks.get_state().get_total_memory_size() +
                           attempts.get_total_memory_size());
  }

  Scheduler& scheduler;
  MemoryBudget memory_budget;
  TemporarySpace temporary_space;
  HelperPool* helpers = nullptr;  // Null if queries do not run in parallel.
  SlotManager* slots = nullptr;   // Null unless the node is a primary with a WAL.
  mutable MemoryCharge memory_charge{memory_budget};
  VersionStore versions;
  ChangeLogger change_logger{versions};
  LockTable locks;
  AttemptTable attempts;
  absl::btree_set<SessionId> sessions_past_index_gates;  // See IndexGatePassage.
  // By the tree of the table. See index_build_progress.h. Not mirrored.
  absl::btree_map<TreeId, std::shared_ptr<IndexBuildProgress>> index_builds;
  // By the session that has started the pause. See vote_pause.h. Not mirrored.
  absl::btree_map<SessionId, TimePoint> vote_pause_deadlines;
  WaitGraph global_waits;  // What the pairs of a distributed database have reported. Not mirrored.
  // The rows that SKIP LOCKED has chosen in lists that are not yet applied. Only workers use it.
  alignas(kFalseSharingSize) KeyOwnerTable claimed_keys;
  alignas(kFalseSharingSize) WriteListStatistics list_statistics;
  // Bytes of undo and locks that one transaction may hold; beyond it, 53200.
  std::size_t transaction_memory_limit = std::size_t{4} << 30;
  // Suspends a statement that produces records faster than the stream accepts them.
  std::function<void()> wait_for_stream_capacity = [] {};
  std::function<void()> wait_for_short_backlog = [] {};  // See PrimaryHost.
  // Suspends until the other pairs of a distributed database have `bound`, or the one that another
  // session has just requested, and returns which. See sql/catalog/sequence_bounds.h. May be null.
  std::function<std::int64_t(TreeId sequence_id, std::int64_t bound, Interrupts&)>
      announce_sequence_bound;
};

// Lets other tasks and timers stop a running statement.
class Interrupts {
 public:
  explicit Interrupts(Scheduler& scheduler) : signal_(scheduler) {}

  // The statement throws `error` at its next check, and stops waiting. The first error wins.
  void raise_error(SqlError error) {
    if (!error_) error_ = std::make_unique<SqlError>(std::move(error));
    signal_.notify_all();
  }
  void throw_if_raised() {
    if (!error_) return;
    ++thrown_count_;
    throw SqlException(std::move(*std::exchange(error_, nullptr)));
  }
  [[nodiscard]] std::uint32_t get_thrown_count() const { return thrown_count_; }
  void clear_error() { error_.reset(); }
  [[nodiscard]] const SqlError* find_error() const { return error_.get(); }

  // Every wait of the statement is on this signal.
  [[nodiscard]] Signal& get_signal() { return signal_; }

 private:
  Signal signal_;
  std::unique_ptr<SqlError> error_;
  std::uint32_t thrown_count_ = 0;
};

}  // namespace holdfast
