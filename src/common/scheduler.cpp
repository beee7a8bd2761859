#include "common/scheduler.h"

#include <utility>

#include "common/check.h"

namespace holdfast {
namespace {

constexpr Duration kSliceBudget{200};
constexpr Duration kRoundBudget{400};
constexpr int kCallsPerClockCheck = 32;

// Unwinds a cancelled task. Not a std::exception, so that ordinary handlers do not catch it.
struct TaskCancellation {};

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

Task Scheduler::start_task(std::function<void()> body) {
  Task task;
  task.state_ = std::make_unique<TaskState>(*this, std::move(body));
  make_ready(*task.state_);
  return task;
}

void Scheduler::yield_now() {
  round_timer_.start_soon();
  suspend_in(yielded_tasks_);
}

void Scheduler::sleep_for(Duration duration) {
  Signal(*this).wait_until_deadline(loop_.get_time() + duration);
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

void Scheduler::make_ready(TaskState& task) {
  task.unlink();
  ready_tasks_.push_back(task);
  round_timer_.start_soon();
}

void Scheduler::yield_if_budget_is_used() {
  calls_until_clock_check_ = kCallsPerClockCheck;
  if (loop_.has_used_budget(slice_start_time_, kSliceBudget)) yield_now();
}

void Scheduler::run_round() {
  const TimePoint round_start_time = loop_.get_time();
  if (!yielded_tasks_.empty()) run_first_task(yielded_tasks_);
  while (!ready_tasks_.empty()) {
    run_first_task(ready_tasks_);
    if (loop_.has_used_budget(round_start_time, kRoundBudget)) break;
  }
  if (ready_tasks_.empty() && yielded_tasks_.empty()) {
    round_timer_.cancel();
  } else {
    round_timer_.start_soon();
  }
}

void Scheduler::run_first_task(TaskList& list) {
  TaskState& task = list.front();
  list.pop_front();
  slice_start_time_ = loop_.get_time();
  calls_until_clock_check_ = kCallsPerClockCheck;
  resume_task(task);
  if (task.failure) on_failure_(std::exchange(task.failure, nullptr));
}

void Scheduler::resume_task(TaskState& task) {
  TaskState* const caller = std::exchange(current_task_, &task);
  task.is_running = true;
  task.fiber.resume();
  task.is_running = false;
  current_task_ = caller;
}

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

void Signal::notify_all() {
  while (!waiting_tasks_.empty()) scheduler_.make_ready(waiting_tasks_.front());
}

}  // namespace holdfast
