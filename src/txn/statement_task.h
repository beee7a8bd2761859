#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <type_traits>
#include <utility>

#include "common/check.h"
#include "common/heap_limit.h"
#include "storage/tree_access.h"
#include "txn/transaction_manager.h"
#include "txn/write_thread_role.h"

namespace holdfast {

class TransactionHandle;
class WorkerLink;
class WriteList;

// The task that runs one statement. That is a task of its session's worker, except inside
// run_on_write_thread(). It hands out only the state that the current thread owns.
class StatementTask {
 public:
  // For a task of the write thread.
  StatementTask(TransactionManager& manager, SessionId session_id, Interrupts& interrupts)
      : manager_(manager),
        session_id_(session_id),
        thread_{nullptr, &manager.scheduler, &interrupts, &snapshot_pin_} {}
  // For a task of the handle's worker.
  explicit StatementTask(TransactionHandle& handle);
  StatementTask(const StatementTask&) = delete;
  StatementTask& operator=(const StatementTask&) = delete;

  [[nodiscard]] bool is_on_write_thread() const { return thread_.handle == nullptr; }
  // Returns whether a worker waits in run_on_write_thread().
  [[nodiscard]] bool is_in_call() const { return thread_.snapshot_pin != &snapshot_pin_; }
  // A statement that records a write list abandons it, and gets here again on the write thread.
  void assert_write_thread() const HOLDFAST_ASSERTS_WRITE_THREAD {
    if (!is_on_write_thread()) [[unlikely]]
      abandon_write_list();
    HOLDFAST_CHECK(is_on_write_thread());
  }
  // Returns `function()`. See WorkerLink::Call for what the function may use.
  template <typename Function>
  auto run_on_write_thread(const Function& function) -> decltype(function()) {
    const auto run_function = [&] {
      assert_write_thread();
      return function();
    };
    if (is_on_write_thread()) return run_function();
    if constexpr (std::is_void_v<decltype(function())>) {
      call_write_thread(run_function);
    } else {
      std::optional<decltype(function())> result;
      call_write_thread([&] { result.emplace(run_function()); });
      return std::move(*result);
    }
  }

  [[nodiscard]] TransactionManager& get_manager() const HOLDFAST_ON_WRITE_THREAD {
    return manager_;
  }
  // Pins the page of the last point read, at most until run_on_write_thread() returns to a worker.
  [[nodiscard]] TreeLookup& get_point_lookup() HOLDFAST_ON_WRITE_THREAD { return point_lookup_; }
  // These three return null on the write thread. The first is the list being recorded, if any.
  [[nodiscard]] WriteList* find_write_list() const;
  [[nodiscard]] TransactionHandle* find_worker_handle() const { return thread_.handle; }
  [[nodiscard]] WorkerLink* find_worker_link() const;

  // The remaining functions are for either thread.

  // Precedes an effect outside the store that a second run of the statement must not repeat. Throws
  // WriteListAbandoned if the statement is recording a write list.
  void abandon_write_list() const;

  // Unlike find_worker_handle(), also in a call, which may use only what the handle permits.
  [[nodiscard]] TransactionHandle* find_session_handle() const { return session_handle_; }
  [[nodiscard]] SessionId get_session_id() const { return session_id_; }
  [[nodiscard]] Scheduler& get_scheduler() const { return *thread_.scheduler; }
  [[nodiscard]] Interrupts& get_interrupts() const { return *thread_.interrupts; }
  [[nodiscard]] MemoryBudget& get_memory_budget() const { return manager_.memory_budget; }
  [[nodiscard]] TemporarySpace& get_temporary_space() const { return manager_.temporary_space; }
  [[nodiscard]] HelperPool* find_helper_pool() const { return manager_.helpers; }
  [[nodiscard]] CommitSequence get_published_sequence() const;
  // Above the ids of the transaction's write sets, and at most those of its later ones.
  [[nodiscard]] WriteId get_next_write_id() const;
  [[nodiscard]] const KeyOwnerTable& get_held_keys() const {
    return manager_.locks.get_state().get_held_keys();
  }
  [[nodiscard]] KeyOwnerTable& get_claimed_keys() const { return manager_.claimed_keys; }
  template <typename Visitor>
  auto visit_latched_write_set(WriteId write_id, const Visitor& visit) const {
    return manager_.versions.get_table().visit_latched_write_set(write_id, visit);
  }

  // Retains the versions of `sequence` instead of the previous ones. A pin that
  // run_on_write_thread() has made ends with that call, and leaves the worker's pin alone.
  void pin_snapshot(CommitSequence sequence);
  [[nodiscard]] std::optional<Snapshot>& get_snapshot_pin() const { return *thread_.snapshot_pin; }
  void unpin_snapshot() { thread_.snapshot_pin->reset(); }
  [[nodiscard]] bool is_snapshot_expired(CommitSequence sequence) const {
    return manager_.versions.is_snapshot_expired(sequence);
  }

  // Yields if the time slice is used, and throws on a cancel or a timeout. Reads and writes call
  // it; a loop that does neither calls it in each iteration.
  void check_interrupts() {
    thread_.scheduler->yield_if_due();
    thread_.interrupts->throw_if_raised();
    // The engine's own reads run in tasks that live long, and cannot fail.
    if (is_near_heap_bound() && session_id_ != SessionId{}) [[unlikely]]
      thread_.scheduler->check_task_heap();
  }
  // Precedes a call or a write list. The worker resumes after those with a high priority and a new
  // time slice, so a statement that keeps making them must also yield like any long one.
  void pace_round_trips();
  // Throws 53200 if the node cannot keep the statement during a wait that a client controls.
  void check_long_wait() const;
  void sleep_for(Duration duration);
  // Suspends while the stream is too far behind.
  void wait_for_stream_capacity() {
    run_on_write_thread([&] { manager_.wait_for_stream_capacity(); });
  }

 private:
  // What differs between the worker's task and that of a call to the write thread.
  struct ThreadResources {
    TransactionHandle* handle;
    Scheduler* scheduler;
    Interrupts* interrupts;
    std::optional<Snapshot>* snapshot_pin;
  };

  void call_write_thread(absl::FunctionRef<void()> function);

  TransactionManager& manager_;
  SessionId session_id_;
  std::uint32_t round_trip_count_ = 0;
  TransactionHandle* session_handle_ = nullptr;
  std::optional<Snapshot> snapshot_pin_;
  ThreadResources thread_;
  TreeLookup point_lookup_;
};

}  // namespace holdfast
