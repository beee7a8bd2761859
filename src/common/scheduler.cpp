#include "common/scheduler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace holdfast {
namespace {

// An ordinary statement ends within its first slice.
constexpr Duration kReadySliceBudget{200};
constexpr Duration kMinSliceBudget{50};
// Replies wait for the end of a round, and each round costs system calls. So the budget is small
// at first, and grows while a backlog lasts.
constexpr Duration kMinRoundBudget{200};
constexpr Duration kMaxRoundBudget{1000};
constexpr int kCallsPerClockCheck = 32;
constexpr Duration kJobInterruptInterval = std::chrono::milliseconds(10);

// Unwinds a cancelled task. Not a std::exception, so that ordinary handlers do not catch it.
struct TaskCancellation {};

thread_local const TaskLabel* running_task_label = nullptr;

const TaskLabel* get_pointer(const std::optional<TaskLabel>& label) {
  return label ? &*label : nullptr;
}

// Shared by a job and the task that waits for it, either of which may end first.
struct JobState {
  Signal completion;
  std::optional<TaskLabel> label;
  std::exception_ptr failure;
  std::atomic<bool> is_abandoned = false;
  bool is_finished = false;  // Used only on the event loop.
};

}  // namespace

namespace scheduler_detail {

TaskState::TaskState(Scheduler& owner, std::function<void()> task_body)
    : scheduler(owner), body(std::move(task_body)), fiber([this] {
        try {
          body();
        } catch (const TaskCancellation&) {
          return;
        } catch (...) {
          failure = std::current_exception();
        }
      }) {}

TaskState::~TaskState() {
  HOLDFAST_CHECK(!is_running);
  if (!fiber.has_started() || fiber.has_finished()) return;
  is_cancelled = true;
  unlink();
  scheduler.resume_task(*this);
}

}  // namespace scheduler_detail

Scheduler::Scheduler(EventLoop& loop, std::function<void(std::exception_ptr)> on_failure)
    : loop_(loop),
      on_failure_(std::move(on_failure)),
      round_timer_(loop, [this] { run_round(); }) {}

Task Scheduler::start_task(std::function<void()> body, TaskPriority priority) {
  Task task;
  task.state_ = std::make_unique<TaskState>(*this, std::move(body));
  task.state_->priority = priority;
  make_ready(*task.state_);
  return task;
}

void Scheduler::yield_now() {
  round_timer_.start_soon();
  suspend_in(current_task_->label ? yielded_requests_ : yielded_tasks_);
}

void Scheduler::sleep_for(Duration duration) {
  Signal(*this).wait_until_deadline(loop_.get_time() + duration);
}

void Scheduler::set_task_label(const std::optional<TaskLabel>& label) {
  current_task_->label = label;
  running_task_label = get_pointer(current_task_->label);
}

void Scheduler::run_job(std::function<void(const std::atomic<bool>&)> job,
                        const std::function<void()>& check_interrupts) {
  const auto state = std::make_shared<JobState>(Signal(*this), current_task_->label);
  const auto abandon_job = absl::MakeCleanup([&] { state->is_abandoned = true; });
  loop_.start_job(
      [state, job = std::move(job)] {
        if (state->is_abandoned) return;
        running_task_label = get_pointer(state->label);
        // On a fiber, check_stack_depth() has the same effect as in a task.
        Fiber([&] {
          try {
            job(state->is_abandoned);
          } catch (const std::exception&) {
            state->failure = std::current_exception();
          }
        }).resume();
        running_task_label = nullptr;
      },
      [state] {
        state->is_finished = true;
        state->completion.notify_all();
      });
  while (!state->is_finished) {
    state->completion.wait_until_deadline(loop_.get_time() + kJobInterruptInterval);
    if (check_interrupts) check_interrupts();
  }
  if (state->failure) std::rethrow_exception(std::exchange(state->failure, nullptr));
}

void Scheduler::suspend_in(TaskList& list) {
  HOLDFAST_CHECK(current_task_ != nullptr && !current_task_->is_cancelled);
  // The C++ runtime keeps one stack of caught exceptions per thread, not per fiber.
  HOLDFAST_CHECK(!std::current_exception());
  TaskState& task = *current_task_;
  list.push_back(task);
  task.fiber.suspend();
  if (task.is_cancelled) throw TaskCancellation{};
}

void Scheduler::make_ready(TaskState& task, TaskPriority priority) {
  const bool is_first = std::max(priority, task.priority) == TaskPriority::kHigh;
  task.unlink();
  ready_tasks_.insert(is_first ? ready_tasks_.begin() : ready_tasks_.end(), task);
  round_timer_.start_soon();
}

void Scheduler::yield_if_budget_is_used() {
  if (loop_.has_used_budget(slice_start_time_, slice_budget_)) {
    yield_now();
    // The calls of this task may be far apart, such as one per large value.
    calls_per_clock_check_ = 1;
  } else {
    calls_per_clock_check_ = std::min(2 * calls_per_clock_check_, kCallsPerClockCheck);
  }
  calls_until_clock_check_ = calls_per_clock_check_;
}

Scheduler::TaskList& Scheduler::select_yielded_list() {
  const bool is_request_slice =
      yielded_tasks_.empty() || (is_request_slice_next_ && !yielded_requests_.empty());
  is_request_slice_next_ = !is_request_slice;
  return is_request_slice ? yielded_requests_ : yielded_tasks_;
}

void Scheduler::run_round() {
  if (has_yielded_task() && (is_slice_next_ || ready_tasks_.empty())) {
    // Yielded tasks get a third of a saturated thread, and delay a lightly loaded one little.
    const Duration share =
        std::exchange(is_slice_next_, false) ? ready_round_time_ / 2 : Duration{};
    run_first_task(select_yielded_list(), std::clamp(share, kMinSliceBudget, kMaxRoundBudget / 2));
  } else {
    run_ready_tasks();
  }
  // The next round follows the timers that this one has started.
  round_timer_.cancel();
  if (!ready_tasks_.empty() || has_yielded_task()) round_timer_.start_soon();
}

void Scheduler::run_ready_tasks() {
  const Duration budget = std::clamp(ready_round_time_ * 5 / 4, kMinRoundBudget, kMaxRoundBudget);
  const TimePoint start_time = loop_.get_time();
  while (!ready_tasks_.empty()) {
    run_first_task(ready_tasks_, kReadySliceBudget);
    if (loop_.has_used_budget(start_time, budget)) break;
  }
  ready_round_time_ = loop_.get_time() - start_time;
  is_slice_next_ = true;
}

void Scheduler::run_first_task(TaskList& list, Duration slice_budget) {
  TaskState& task = list.front();
  list.pop_front();
  slice_start_time_ = loop_.get_time();
  slice_budget_ = slice_budget;
  calls_until_clock_check_ = calls_per_clock_check_ = kCallsPerClockCheck;
  resume_task(task);
  if (task.failure) on_failure_(std::exchange(task.failure, nullptr));
}

void Scheduler::resume_task(TaskState& task) {
  TaskState* const caller = std::exchange(current_task_, &task);
  task.is_running = true;
  const TaskLabel* const caller_label = std::exchange(running_task_label, get_pointer(task.label));
  task.fiber.resume();
  running_task_label = caller_label;
  task.is_running = false;
  current_task_ = caller;
}

const TaskLabel* get_running_task_label() { return running_task_label; }

bool Signal::wait_until_deadline(TimePoint deadline) {
  Scheduler::TaskState* const task = scheduler_.current_task_;
  bool has_timed_out = false;
  Timer timer(scheduler_.loop_, [&] {
    has_timed_out = true;
    task->scheduler.make_ready(*task);
  });
  timer.start_at(deadline);
  wait_for_notification();
  return !has_timed_out;
}

void Signal::notify_all(TaskPriority priority) {
  while (!waiting_tasks_.empty()) scheduler_.make_ready(waiting_tasks_.front(), priority);
}

}  // namespace holdfast
