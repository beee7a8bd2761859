#pragma once

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <optional>

#include "common/event_loop.h"
#include "common/fiber.h"
#include "common/process_notice.h"

namespace holdfast {

class Scheduler;

enum class TaskPriority : std::uint8_t {
  kNormal,
  // Runs before the other ready tasks. For short steps that many other tasks wait for.
  kHigh,
};

// Decides a task's share of a saturated thread; see journal/task-classes.md.
enum class TaskClass : std::uint8_t {
  // Any task but a request. These get a third of each round, however many requests are ready.
  kMaintenance,
  // A request of an open transaction. Finishing those first releases locks, so they get 15 turns
  // for each turn of kNewTransaction.
  kOpenTransaction,
  // Any other request. Once it has started, it counts as kOpenTransaction.
  kNewTransaction,
};

namespace scheduler_detail {

inline constexpr std::size_t kTaskClassCount = 3;

// yield_if_due() reads the clock when its countdown reaches this value. A signal handler raises it.
inline constinit thread_local std::atomic<int> clock_check_threshold = 0;

// A suspended task is linked into exactly one list: a ready queue or a Signal.
struct TaskState
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  TaskState(Scheduler& owner, std::function<void()> task_body);
  ~TaskState();

  Scheduler& scheduler;
  std::function<void()> body;
  Fiber fiber;
  std::exception_ptr failure;
  std::optional<TaskLabel> label;
  TaskPriority priority = TaskPriority::kNormal;
  TaskClass task_class = TaskClass::kMaintenance;
  // The bytes that the task has allocated and not freed. While it runs, minus those of its thread.
  std::int64_t heap_balance = 0;
  bool has_reserve_stack = false;
  bool is_running = false;
  bool is_cancelled = false;
};

using TaskList = boost::intrusive::list<TaskState, boost::intrusive::constant_time_size<false>>;

}  // namespace scheduler_detail

// Owns a task. Destroying or overwriting the handle cancels an unfinished task: its stack unwinds
// at once from the point where it is suspended. A task must not destroy its own handle, and an
// object declares its Task members last, so that they unwind before the state that they use.
class Task {
 public:
  Task() = default;

  // Returns false for an empty handle and after the body has returned.
  [[nodiscard]] bool is_active() const {
    return state_ && (state_->is_running || !state_->fiber.has_finished());
  }
  void prefetch_state() const;

 private:
  friend class Scheduler;

  std::unique_ptr<scheduler_detail::TaskState> state_;
};

// Runs cooperative tasks on one event loop. A task runs without interruption until it suspends.
//
// A task must not suspend inside a catch block or a destructor, and must not swallow exceptions
// with catch (...), because cancellation is an exception.
class Scheduler {
 public:
  // `on_failure` receives an exception that escapes from a task. It runs on the event loop, before
  // any other task, and may destroy tasks but not the scheduler.
  //
  // Output waits for the end of a round, and each round has a fixed cost. So a round gets a fifth
  // of `max_round_budget` at first, and more while a backlog lasts.
  Scheduler(EventLoop& loop, std::function<void(std::exception_ptr)> on_failure,
            Duration max_round_budget = std::chrono::milliseconds(1));
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;

  // `body` starts in a later loop iteration, after the tasks of its class that are ready now. If no
  // stack can be mapped for it, it starts when another task has finished.
  [[nodiscard]] Task start_task(std::function<void()> body, TaskClass task_class,
                                TaskPriority priority = TaskPriority::kNormal);
  [[nodiscard]] Task start_task(std::function<void()> body,
                                TaskPriority priority = TaskPriority::kNormal) {
    return start_task(std::move(body), TaskClass::kMaintenance, priority);
  }

  // The next six functions must be called from a task.

  // Suspends until I/O and the ready tasks have had a turn.
  void yield_now();
  // Yields if the task has used its time slice, of 50 to 500 microseconds. Cheap enough to
  // call for each row. It reads the clock after 32 calls, or after request_clock_check().
  void yield_if_due() {
    if (--calls_until_clock_check_ <=
        scheduler_detail::clock_check_threshold.load(std::memory_order_relaxed)) {
      yield_if_budget_is_used();
    }
  }
  // Throws SQLSTATE 53200 if the task has one of the last stacks, which the requests that could end
  // its wait may need. A request calls it before a wait whose length a client controls.
  void check_stack_for_long_wait() const;
  // Throws SQLSTATE 53200 if the process is near its memory bound, and the task has allocated too
  // much of it.
  void check_task_heap() const;
  [[nodiscard]] bool has_reserve_stack() const { return current_task_->has_reserve_stack; }
  // For a task that works for a suspended task of another thread, which has a reserve stack.
  void inherit_reserve_stack() { current_task_->has_reserve_stack = true; }
  // Maps the calling thread's reserve, before other threads can exhaust the address space.
  static void prepare_reserve_stacks();
  void sleep_for(Duration duration);
  // Sets what get_running_task_label() returns while this task or one of its jobs runs.
  void set_task_label(const std::optional<TaskLabel>& label);
  // See compute_in_background() in background_job.h.
  void run_job(std::function<void(const std::atomic<bool>& is_abandoned)> job,
               const std::function<void()>& check_interrupts);

  // While requests are paused, those that are ready run only if they have a high priority.
  void set_requests_paused(bool is_paused);
  // Gives the two classes of requests equal shares for `duration`.
  void equalize_request_shares(Duration duration) {
    equal_shares_end_time_ = loop_.get_time() + duration;
  }

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  // Aborts if the caller is a task of another scheduler, and so may be on another thread.
  void assert_own_thread() const;

 private:
  friend class Signal;
  friend struct scheduler_detail::TaskState;
  using TaskState = scheduler_detail::TaskState;
  using TaskList = scheduler_detail::TaskList;

  void suspend_in(TaskList& list);
  void make_ready(TaskState& task, TaskPriority priority = TaskPriority::kNormal);
  void yield_if_budget_is_used();
  [[nodiscard]] bool has_yielded_task() const {
    return !yielded_tasks_.empty() || !yielded_requests_.empty();
  }
  TaskList& select_yielded_list();
  TaskList& get_ready_list(TaskClass task_class) {
    return ready_tasks_[static_cast<std::size_t>(task_class)];
  }
  // Returns null if no task is ready.
  TaskList* select_ready_list(bool is_maintenance_first);
  [[nodiscard]] bool has_ready_task() const;
  void run_round();
  void run_ready_tasks();
  // Returns false if `task` must wait for a stack.
  bool prepare_stack(TaskState& task);
  void retry_stackless_tasks(std::size_t max_count_per_class);
  void run_first_task(TaskList& list, Duration slice_budget);
  void resume_task(TaskState& task);

  EventLoop& loop_;
  Duration max_round_budget_;
  std::function<void(std::exception_ptr)> on_failure_;
  TaskList high_priority_tasks_;
  // Both are indexed by TaskClass.
  std::array<TaskList, scheduler_detail::kTaskClassCount> ready_tasks_;
  std::array<TaskList, scheduler_detail::kTaskClassCount> stackless_tasks_;
  int open_transaction_turn_count_ = 0;  // Since the last turn of a waiting kNewTransaction.
  // If so, requests go first in the next one, so that long maintenance steps cannot starve them.
  bool has_maintenance_ended_round_ = false;
  // A round runs either the ready tasks or one slice of a yielded task, in turn. So the number of
  // long-running tasks does not affect latency, and the output of a round precedes the next slice.
  // Requests take turns with maintenance, so that any number of long statements leaves checkpoints
  // and the catch-up of a follower half of those slices.
  TaskList yielded_requests_;
  TaskList yielded_tasks_;
  TimePoint equal_shares_end_time_ = TimePoint::min();
  bool are_requests_paused_ = false;
  bool is_request_slice_next_ = false;
  bool is_slice_next_ = false;
  Duration ready_round_time_{};  // Of the last round that ran the ready tasks.
  TaskState* current_task_ = nullptr;
  TimePoint slice_start_time_;
  Duration slice_budget_{};
  int calls_until_clock_check_ = 0;
  int calls_per_clock_check_ = 0;
  Timer round_timer_;
  Timer stack_retry_timer_;  // Pending while a task waits for a stack.
};

// Makes the calling thread's next yield_if_due() read the clock. A real event loop calls it every
// few milliseconds, which bounds a slice whose calls are far apart. Async-signal-safe.
void request_clock_check();

// Returns the label of the task or job that the calling thread runs, or null. Async-signal-safe.
const TaskLabel* get_running_task_label();

// A condition variable for tasks. Waiters resume in FIFO order and must recheck their condition.
class Signal {
 public:
  explicit Signal(Scheduler& scheduler) : scheduler_(scheduler) {}

  void wait_for_notification() { scheduler_.suspend_in(waiting_tasks_); }
  // Returns false if `deadline` passed first.
  bool wait_until_deadline(TimePoint deadline);

  template <typename Predicate>
  void wait_until(Predicate is_satisfied) {
    while (!is_satisfied()) wait_for_notification();
  }

  // Makes the waiters ready. Does not suspend, and may be called outside a task. With kHigh, they
  // run before the other ready tasks, in any order.
  void notify_all(TaskPriority priority = TaskPriority::kNormal);

 private:
  Scheduler& scheduler_;
  scheduler_detail::TaskList waiting_tasks_;
};

}  // namespace holdfast
