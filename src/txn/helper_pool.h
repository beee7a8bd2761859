#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "txn/data_access.h"
#include "txn/worker_link.h"

namespace holdfast {

// A task that reads for a statement on another thread.
class HelperTask : public std::enable_shared_from_this<HelperTask> {
 public:
  explicit HelperTask(WorkerThread& thread) : thread_(thread) {}

  // Makes the task throw SqlException at its next check. Thread-safe.
  void cancel_task();

 private:
  friend class HelperPool;

  WorkerThread& thread_;
  // These two belong to that thread.
  TransactionHandle* handle_ = nullptr;  // Set while the task runs.
  bool is_cancelled_ = false;
};

// The threads that run parts of large queries. They are not session workers, so that a report
// delays no short statement, and they start at their first use. For the write thread.
class HelperPool {
 public:
  // Returns the thread with the given index, which must outlive the pool.
  using ThreadFactory = std::function<WorkerThread&(std::size_t index)>;
  // Must own all that it uses, and must not throw SqlException.
  using Body = std::function<void(DataAccess&)>;

  HelperPool(TransactionManager& manager, std::size_t thread_count, ThreadFactory get_thread);
  ~HelperPool();

  // Thread-safe.
  [[nodiscard]] std::size_t get_thread_count() const { return thread_count_; }
  // Runs `body` on up to `max_count` idle threads, or else on the least busy one. The caller must
  // retain the snapshot of `options` for as long as it uses the results.
  std::vector<std::shared_ptr<HelperTask>> start_tasks(std::size_t max_count, SessionId session_id,
                                                       const AccessOptions& options,
                                                       const Body& body);

 private:
  struct Helper {
    Helper(TransactionManager& manager, WorkerThread& helper_thread)
        : thread(helper_thread), link(manager, &thread, [] {}) {}

    WorkerThread& thread;
    WorkerLink link;
    std::size_t task_count = 0;
    std::list<Task> tasks;  // Belongs to `thread`.
  };

  static void run_task(Helper& helper, HelperTask& task, SessionId session_id,
                       const AccessOptions& options, const Body& body);

  TransactionManager& manager_;
  const std::size_t thread_count_;
  ThreadFactory get_thread_;
  std::deque<Helper> helpers_;
};

// A condition variable for the statement tasks of different threads. One mutex guards it and the
// condition.
class CrossThreadSignal {
 public:
  // Releases `lock` while the task is suspended. Throws if the statement is interrupted.
  void wait_for_notification(StatementTask& task, std::unique_lock<std::mutex>& lock);
  // Precondition: if a task of the write thread waits, `task` is not on that thread.
  void notify_all(const StatementTask& task);

 private:
  struct Waiter {
    WorkerThread* thread;             // Null for the write thread.
    std::shared_ptr<Signal*> signal;  // Belongs to that thread. Null once the wait has ended.
  };

  std::vector<Waiter> waiters_;
};

}  // namespace holdfast
