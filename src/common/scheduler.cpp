#include "common/scheduler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <limits>
#include <span>
#include <utility>

#include "common/check.h"
#include "common/heap_limit.h"
#include "common/prefetch.h"
#include "common/sql_error.h"
#include "common/thread_label.h"

namespace holdfast {
namespace {

// An ordinary statement ends within its first slice.
constexpr Duration kReadySliceBudget{200};
constexpr Duration kMinSliceBudget{50};
constexpr Duration kMaxSliceBudget{500};
constexpr int kCallsPerClockCheck = 32;
constexpr int kOpenTransactionTurnCount = 15;
// Idle stacks that are kept for the time when no more can be mapped. Requests may take half.
constexpr std::size_t kReserveStackCount = 16;
constexpr Duration kStackRetryInterval = std::chrono::milliseconds(100);
constexpr Duration kJobInterruptInterval = std::chrono::milliseconds(10);

// Unwinds a cancelled task. Not a std::exception, so that ordinary handlers do not catch it.
struct TaskCancellation {};

thread_local const TaskLabel* running_task_label = nullptr;

thread_local const Scheduler* running_scheduler = nullptr;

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

void Task::prefetch_state() const {
  if (state_) prefetch_memory(state_.get(), sizeof(*state_));
}

Scheduler::Scheduler(EventLoop& loop, std::function<void(std::exception_ptr)> on_failure,
                     Duration max_round_budget)
    : loop_(loop),
      max_round_budget_(max_round_budget),
      on_failure_(std::move(on_failure)),
      round_timer_(loop, [this] { run_round(); }),
      stack_retry_timer_(
          loop, [this] { retry_stackless_tasks(std::numeric_limits<std::size_t>::max()); }) {}

Task Scheduler::start_task(std::function<void()> body, TaskClass task_class,
                           TaskPriority priority) {
  Task task;
  task.state_ = std::make_unique<TaskState>(*this, std::move(body));
  task.state_->priority = priority;
  task.state_->task_class = task_class;
  make_ready(*task.state_);
  return task;
}

void Scheduler::yield_now() {
  round_timer_.start_soon();
  suspend_in(current_task_->task_class == TaskClass::kMaintenance ? yielded_tasks_
                                                                  : yielded_requests_);
}

void Scheduler::check_stack_for_long_wait() const {
  if (!current_task_->has_reserve_stack) return;
  throw SqlException({.sqlstate = sqlstate::kOutOfMemory,
                      .message = "could not map a stack for another waiting statement",
                      .hint = "Retry later, or raise the node's RLIMIT_AS, vm.max_map_count or "
                              "overcommit limit."});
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
        try {
          call_with_extra_stack(0, [&] { job(state->is_abandoned); });
        } catch (const std::exception&) {
          state->failure = std::current_exception();
        }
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

void Scheduler::set_requests_paused(bool is_paused) {
  if (std::exchange(are_requests_paused_, is_paused) && !is_paused) round_timer_.start_soon();
}

void Scheduler::assert_own_thread() const {
  HOLDFAST_CHECK(running_scheduler == nullptr || running_scheduler == this);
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
  task.unlink();
  if (std::max(priority, task.priority) == TaskPriority::kHigh) {
    high_priority_tasks_.push_front(task);
  } else {
    get_ready_list(task.task_class).push_back(task);
  }
  round_timer_.start_soon();
}

void Scheduler::yield_if_budget_is_used() {
  scheduler_detail::clock_check_threshold.store(0, std::memory_order_relaxed);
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

Scheduler::TaskList* Scheduler::select_ready_list(bool is_maintenance_first) {
  if (!high_priority_tasks_.empty()) return &high_priority_tasks_;
  TaskList& maintenance_tasks = get_ready_list(TaskClass::kMaintenance);
  TaskList& open_requests = get_ready_list(TaskClass::kOpenTransaction);
  TaskList& new_requests = get_ready_list(TaskClass::kNewTransaction);
  const bool has_request =
      !are_requests_paused_ && (!open_requests.empty() || !new_requests.empty());
  if (!maintenance_tasks.empty() && (is_maintenance_first || !has_request))
    return &maintenance_tasks;
  if (!has_request) return nullptr;
  if (new_requests.empty()) return &open_requests;
  const int max_turn_count =
      slice_start_time_ < equal_shares_end_time_ ? 1 : kOpenTransactionTurnCount;
  if (!open_requests.empty() && ++open_transaction_turn_count_ <= max_turn_count)
    return &open_requests;
  open_transaction_turn_count_ = 0;
  return &new_requests;
}

bool Scheduler::has_ready_task() const {
  static_assert(TaskClass::kMaintenance == TaskClass{});
  const auto lists = std::span(ready_tasks_).first(are_requests_paused_ ? 1 : ready_tasks_.size());
  return !high_priority_tasks_.empty() || !std::ranges::all_of(lists, &TaskList::empty);
}

void Scheduler::run_round() {
  if (has_yielded_task() && (is_slice_next_ || !has_ready_task())) {
    // Yielded tasks get a third of a saturated thread, and delay a lightly loaded one little.
    const Duration share =
        std::exchange(is_slice_next_, false) ? ready_round_time_ / 2 : Duration{};
    run_first_task(select_yielded_list(), std::clamp(share, kMinSliceBudget, kMaxSliceBudget));
  } else {
    run_ready_tasks();
  }
  // The next round follows the timers that this one has started.
  round_timer_.cancel();
  if (has_ready_task() || has_yielded_task()) round_timer_.start_soon();
}

void Scheduler::run_ready_tasks() {
  const Duration budget =
      std::clamp(ready_round_time_ * 5 / 4, max_round_budget_ / 5, max_round_budget_);
  const TimePoint start_time = loop_.get_time();
  // High-priority tasks may use up a round, so the share of maintenance counts from its first task.
  std::optional<TimePoint> maintenance_start_time;
  bool has_maintenance_share = !std::exchange(has_maintenance_ended_round_, false);
  while (TaskList* const list = select_ready_list(has_maintenance_share)) {
    const bool is_maintenance = list == &get_ready_list(TaskClass::kMaintenance);
    run_first_task(*list, kReadySliceBudget);
    if (loop_.has_used_budget(start_time, budget)) {
      has_maintenance_ended_round_ = is_maintenance;
      break;
    }
    if (is_maintenance && has_maintenance_share) {
      if (!maintenance_start_time) maintenance_start_time = slice_start_time_;
      has_maintenance_share = !loop_.has_used_budget(*maintenance_start_time, budget / 3);
    }
  }
  ready_round_time_ = loop_.get_time() - start_time;
  is_slice_next_ = true;
}

void Scheduler::prepare_reserve_stacks() { prepare_idle_stacks(kReserveStackCount + 1); }

bool Scheduler::prepare_stack(TaskState& task) {
  const bool is_request = task.task_class != TaskClass::kMaintenance;
  const std::size_t idle_count = prepare_idle_stacks(kReserveStackCount + 1);
  if (idle_count <= (is_request ? kReserveStackCount / 2 : 0)) {
    stackless_tasks_[static_cast<std::size_t>(task.task_class)].push_back(task);
    if (!stack_retry_timer_.is_pending()) stack_retry_timer_.start_after(kStackRetryInterval);
    return false;
  }
  task.has_reserve_stack = idle_count <= kReserveStackCount;
  return true;
}

void Scheduler::retry_stackless_tasks(std::size_t max_count_per_class) {
  for (TaskList& list : stackless_tasks_) {
    for (std::size_t count = 0; count < max_count_per_class && !list.empty(); ++count)
      make_ready(list.front());
  }
}

void Scheduler::run_first_task(TaskList& list, Duration slice_budget) {
  TaskState& task = list.front();
  list.pop_front();
  if (!task.fiber.has_started() && !prepare_stack(task)) return;
  if (task.task_class == TaskClass::kNewTransaction) task.task_class = TaskClass::kOpenTransaction;
  slice_start_time_ = loop_.get_time();
  slice_budget_ = slice_budget;
  calls_until_clock_check_ = calls_per_clock_check_ = kCallsPerClockCheck;
  resume_task(task);
  if (stack_retry_timer_.is_pending() && task.fiber.has_finished()) retry_stackless_tasks(1);
  if (!task.failure) return;
  // A handler that ends the process must name the request, or it would end the next primary too.
  const std::optional<TaskLabel> label = task.label;
  const absl::Cleanup restore_label = [caller_label =
                                           std::exchange(running_task_label, get_pointer(label))] {
    running_task_label = caller_label;
  };
  on_failure_(std::exchange(task.failure, nullptr));
}

void Scheduler::resume_task(TaskState& task) {
  TaskState* const caller = std::exchange(current_task_, &task);
  task.is_running = true;
  const TaskLabel* const caller_label = std::exchange(running_task_label, get_pointer(task.label));
  const Scheduler* const caller_scheduler = std::exchange(running_scheduler, this);
  task.heap_balance -= get_thread_heap_balance();
  task.fiber.resume();
  task.heap_balance += get_thread_heap_balance();
  running_scheduler = caller_scheduler;
  running_task_label = caller_label;
  task.is_running = false;
  current_task_ = caller;
}

void request_clock_check() {
  scheduler_detail::clock_check_threshold.store(kCallsPerClockCheck, std::memory_order_relaxed);
}

void Scheduler::check_task_heap() const {
  // Above what an ordinary statement needs for its plan and its rows.
  constexpr std::int64_t kSmallTaskSize = std::int64_t{1} << 20;
  constexpr std::int64_t kSmallestTaskSize = std::int64_t{128} << 10;
  const std::int64_t size = current_task_->heap_balance + get_thread_heap_balance();
  const bool is_critical = get_heap_pressure() == HeapPressure::kCritical;
  if (size > (is_critical ? kSmallestTaskSize : kSmallTaskSize))
    check_heap_bound("statement", size);
}

const TaskLabel* get_running_task_label() { return running_task_label; }

ThreadLabel::ThreadLabel(std::string_view text) {
  text.copy(label_.data(), label_.size());
  running_task_label = &label_;
}

ThreadLabel::~ThreadLabel() { running_task_label = nullptr; }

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
