#include "io/system_event_loop.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "common/check.h"
#include "common/ids.h"
#include "common/prefetch.h"
#include "io/cpu_time_ticker.h"
#include "io/job_pool.h"

namespace holdfast {
namespace {

// A longer one is a whole time slice of a thread that does not block. Shorter ones come from the
// servers' own threads, and cost a polling loop less than wake-ups would.
constexpr Duration kToleratedInterruption{700};

}  // namespace

// A nested poll set, which the loop's own set holds as one descriptor.
class SystemEventLoop::BackgroundSet final : public PolledDescriptor {
 public:
  explicit BackgroundSet(SystemEventLoop& loop) : PolledDescriptor(loop) {
    FileDescriptor descriptor(epoll_create1(EPOLL_CLOEXEC));
    if (!descriptor.is_valid()) throw_system_error("cannot create an epoll instance");
    start_polling(std::move(descriptor), EPOLLIN);
  }

  using PolledDescriptor::get_descriptor;

 private:
  // About the time of one TLS handshake.
  static constexpr Duration kBudget = std::chrono::microseconds(300);

  void handle_events(std::uint32_t /*events*/) override {
    const TimePoint start_time = get_loop().get_time();
    epoll_event event{};
    while (epoll_wait(get_descriptor(), &event, 1, 0) == 1) {
      static_cast<PolledDescriptor*>(event.data.ptr)->handle_events(event.events);
      if (get_loop().has_used_budget(start_time, kBudget)) break;
    }
  }
};

void PolledDescriptor::start_polling(FileDescriptor descriptor, std::uint32_t events) {
  descriptor_ = std::move(descriptor);
  polled_events_ = events;
  enter_poll_set();
}

void PolledDescriptor::set_polled_events(std::uint32_t events) {
  if (std::exchange(polled_events_, events) == events || !is_in_poll_set_) return;
  HOLDFAST_CHECK(change_poll_set(EPOLL_CTL_MOD));
}

void PolledDescriptor::set_priority(PollPriority priority) {
  if (!is_in_poll_set_ || priority == priority_) return;
  leave_poll_set();
  priority_ = priority;
  enter_poll_set();
}

void PolledDescriptor::close_descriptor() {
  // Closing alone would leave the entry in the poll set while a child process holds a copy.
  leave_poll_set();
  descriptor_ = {};
}

FileDescriptor PolledDescriptor::release_descriptor() {
  detach_from_loop();
  return std::move(descriptor_);
}

void PolledDescriptor::detach_from_loop() {
  leave_poll_set();
  unlink();
}

void PolledDescriptor::attach_to_loop(SystemEventLoop& loop) {
  loop_ = &loop;
  if (is_open()) enter_poll_set();
}

void PolledDescriptor::request_flush() {
  if (!is_linked()) loop_->unflushed_descriptors_.push_back(*this);
}

bool PolledDescriptor::change_poll_set(int operation) {
  const int poll_set = priority_ == PollPriority::kNormal
                           ? loop_->epoll_descriptor_.get_value()
                           : loop_->background_set_->get_descriptor();
  epoll_event event{.events = polled_events_, .data = {.ptr = this}};
  return epoll_ctl(poll_set, operation, get_descriptor(), &event) == 0;
}

void PolledDescriptor::enter_poll_set() {
  if (!change_poll_set(EPOLL_CTL_ADD))
    throw_system_error("cannot add a descriptor to the poll set");
  is_in_poll_set_ = true;
  if (priority_ == PollPriority::kNormal) ++loop_->descriptor_count_;
}

void PolledDescriptor::leave_poll_set() {
  if (!std::exchange(is_in_poll_set_, false)) return;
  change_poll_set(EPOLL_CTL_DEL);
  if (priority_ == PollPriority::kNormal) --loop_->descriptor_count_;
  for (epoll_event& event : loop_->unhandled_events_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

// Callbacks from other threads. They signal the eventfd only while the loop blocks.
class SystemEventLoop::CallbackQueue final : public PolledDescriptor {
 public:
  explicit CallbackQueue(SystemEventLoop& loop) : PolledDescriptor(loop) {
    FileDescriptor descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
    if (!descriptor.is_valid()) throw_system_error("cannot create an eventfd");
    // Edge-triggered: every write is an event, so the counter needs no read.
    start_polling(std::move(descriptor), EPOLLIN | EPOLLET);
  }

  void push_callback(absl::AnyInvocable<void()> callback) {
    {
      const std::lock_guard lock(latch_);
      callbacks_.push_back(std::move(callback));
    }
    if (state_.exchange(State::kPosted) == State::kBlocked) eventfd_write(get_descriptor(), 1);
  }

  [[nodiscard]] bool has_callbacks() const { return state_ == State::kPosted; }
  // Calls `block` unless there are callbacks.
  void block_if_empty(absl::FunctionRef<void()> block) {
    State state = State::kEmpty;
    if (!state_.compare_exchange_strong(state, State::kBlocked)) return;
    block();
    state = State::kBlocked;
    state_.compare_exchange_strong(state, State::kEmpty);
  }

  void run_callbacks() {
    if (!has_callbacks()) return;
    state_ = State::kEmpty;
    std::vector<absl::AnyInvocable<void()>> callbacks = std::move(spare_callbacks_);
    {
      const std::lock_guard lock(latch_);
      callbacks.swap(callbacks_);
    }
    for (auto& callback : callbacks) callback();
    callbacks.clear();
    spare_callbacks_ = std::move(callbacks);
  }

 private:
  enum class State : std::uint8_t { kEmpty, kPosted, kBlocked };

  void handle_events(std::uint32_t /*events*/) override {}

  std::vector<absl::AnyInvocable<void()>> spare_callbacks_;
  alignas(kFalseSharingSize) std::atomic<State> state_ = State::kEmpty;
  Latch latch_;
  std::vector<absl::AnyInvocable<void()>> callbacks_;
};

SystemEventLoop::SystemEventLoop(PollingMode polling_mode)
    : epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      polling_policy_(polling_mode, kToleratedInterruption) {
  if (!epoll_descriptor_.is_valid()) throw_system_error("cannot create an epoll instance");
  background_set_ = std::make_unique<BackgroundSet>(*this);
  callback_queue_ = std::make_unique<CallbackQueue>(*this);
}

SystemEventLoop::~SystemEventLoop() = default;

void SystemEventLoop::run_until_stopped() {
  const CpuTimeTicker ticker;
  is_stopping_ = false;
  wake_time_ = get_time();
  flush_descriptors();
  while (!is_stopping_) run_iteration();
}

void SystemEventLoop::request_stop() {
  post_callback([this] { is_stopping_ = true; });
}

void SystemEventLoop::post_callback(absl::AnyInvocable<void()> callback) {
  callback_queue_->push_callback(std::move(callback));
}

TimePoint SystemEventLoop::get_time() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

WallTime SystemEventLoop::get_wall_time() {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

bool SystemEventLoop::has_used_budget(TimePoint start_time, Duration budget) {
  return get_time() - start_time >= budget;
}

TimerId SystemEventLoop::start_timer(TimePoint deadline, std::function<void()> callback) {
  last_timer_id_ = get_successor(last_timer_id_);
  if (deadline <= expiry_time_) {
    due_timers_.push_back({last_timer_id_, std::move(callback)});
  } else {
    future_timers_.emplace(std::pair(deadline, last_timer_id_), std::move(callback));
    deadlines_by_timer_.emplace(last_timer_id_, deadline);
  }
  return last_timer_id_;
}

void SystemEventLoop::cancel_timer(TimerId timer_id) {
  const auto due_timer = std::ranges::lower_bound(due_timers_, timer_id, {}, &DueTimer::timer_id);
  if (due_timer != due_timers_.end() && due_timer->timer_id == timer_id) {
    due_timer->callback = nullptr;
    while (!due_timers_.empty() && !due_timers_.back().callback) due_timers_.pop_back();
  } else if (const auto entry = deadlines_by_timer_.extract(timer_id)) {
    future_timers_.erase({entry.mapped(), timer_id});
  }
}

void SystemEventLoop::start_job(std::function<void()> job, std::function<void()> on_finished) {
  if (!job_threads_) job_threads_ = std::make_unique<JobPool>();
  job_threads_->start_job(
      [this, job = std::move(job), on_finished = std::move(on_finished)]() mutable {
        std::exchange(job, nullptr)();
        if (on_finished) post_callback(std::move(on_finished));
      });
}

void SystemEventLoop::run_iteration() {
  iteration_count_.store(get_iteration_count() + 1, std::memory_order_relaxed);
  const TimePoint now = get_time();
  if (sweep_event_count_ == 0) sweep_start_time_ = now;
  busy_time_.store(get_busy_time() + (now - wake_time_), std::memory_order_relaxed);
  const int timeout_ms = get_poll_timeout_ms(now);
  if (timeout_ms != 0)
    polling_policy_.record_work(get_busy_time() -
                                std::exchange(busy_time_at_wait_, get_busy_time()));
  const int event_count = wait_for_events(timeout_ms);
  wake_time_ = get_time();
  if (event_count < 0) {
    if (errno == EINTR) return;  // Such as after SIGCONT.
    throw_system_error("cannot poll descriptors");
  }

  unhandled_events_ = std::span(events_).first(event_count);
  while (!unhandled_events_.empty()) {
    const epoll_event event = unhandled_events_.front();
    unhandled_events_ = unhandled_events_.subspan(1);
    prefetch_next_descriptors();
    if (auto* descriptor = static_cast<PolledDescriptor*>(event.data.ptr)) {
      descriptor->handle_events(event.events);
    }
  }
  callback_queue_->run_callbacks();
  flush_descriptors();

  // Successive polls rotate through the ready descriptors.
  sweep_event_count_ += event_count;
  if (event_count < kMaxEventsPerPoll || sweep_event_count_ >= descriptor_count_) {
    sweep_event_count_ = 0;
    expiry_time_ = sweep_start_time_;
    run_expired_timers();
  }
  run_due_timers();
  flush_descriptors();
}

int SystemEventLoop::wait_for_events(int timeout_ms) {
  int result = 0;
  const auto poll_descriptors = [&](int poll_timeout_ms) {
    // The only descriptor of a worker is the eventfd, which just ends a block.
    if (poll_timeout_ms == 0 && descriptor_count_ == 1) return false;
    result = epoll_wait(epoll_descriptor_.get_value(), events_.data(), kMaxEventsPerPoll,
                        poll_timeout_ms);
    return result != 0;
  };
  if (timeout_ms == 0) {
    poll_descriptors(0);
  } else {
    poll_then_block(
        polling_policy_, [&] { return poll_descriptors(0) || callback_queue_->has_callbacks(); },
        [&] { callback_queue_->block_if_empty([&] { poll_descriptors(timeout_ms); }); });
  }
  return result;
}

int SystemEventLoop::get_poll_timeout_ms(TimePoint now) const {
  if (!due_timers_.empty() || !unflushed_descriptors_.empty()) return 0;
  if (future_timers_.empty()) return -1;
  const Duration delay = std::clamp<Duration>(future_timers_.begin()->first.first - now,
                                              Duration::zero(), std::chrono::hours(1));
  return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(delay).count());
}

// With thousands of connections, no descriptor is still in the CPU cache at its next event.
void SystemEventLoop::prefetch_next_descriptors() const {
  constexpr std::size_t kObjectSize = 320;
  const auto find_descriptor = [this](std::size_t index) {
    return static_cast<const PolledDescriptor*>(
        index < unhandled_events_.size() ? unhandled_events_[index].data.ptr : nullptr);
  };
  if (const PolledDescriptor* descriptor = find_descriptor(1))
    prefetch_memory(descriptor, kObjectSize);
  if (const PolledDescriptor* descriptor = find_descriptor(0)) descriptor->prefetch_state();
}

void SystemEventLoop::flush_descriptors() {
  // Output that a handler queues during the flush waits for the next one.
  decltype(unflushed_descriptors_) descriptors;
  descriptors.swap(unflushed_descriptors_);
  const auto precedes = [](const PolledDescriptor& left, const PolledDescriptor& right) {
    return left.flush_group_ < right.flush_group_;
  };
  if (!std::is_sorted(descriptors.begin(), descriptors.end(), precedes)) descriptors.sort(precedes);
  while (!descriptors.empty()) {
    PolledDescriptor& descriptor = descriptors.front();
    descriptors.pop_front();
    descriptor.flush_output();
  }
}

void SystemEventLoop::run_expired_timers() {
  while (!future_timers_.empty() && future_timers_.begin()->first.first <= expiry_time_) {
    const auto timer = future_timers_.extract(future_timers_.begin());
    deadlines_by_timer_.erase(timer.key().second);
    timer.mapped()();
  }
}

void SystemEventLoop::run_due_timers() {
  // Timers that these callbacks start wait for the next poll, so they cannot starve descriptors.
  const TimerId last_runnable_id = last_timer_id_;
  while (!due_timers_.empty() && due_timers_.front().timer_id <= last_runnable_id) {
    const std::function<void()> callback = std::move(due_timers_.front().callback);
    due_timers_.pop_front();
    if (callback) callback();
    flush_descriptors();
  }
}

}  // namespace holdfast
