#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>

namespace holdfast {

using Duration = std::chrono::microseconds;
// Monotonic, and meaningful only within one process.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

enum class TimerId : std::uint64_t {};

// Clocks and callback scheduling for one thread. Callbacks never run concurrently.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  [[nodiscard]] virtual TimePoint get_time() = 0;
  [[nodiscard]] virtual WallTime get_wall_time() = 0;

  // Returns whether work that began at `start_time` has used `budget`. Virtual time does not
  // advance during computation, so the simulator answers from its seed.
  [[nodiscard]] virtual bool has_used_budget(TimePoint start_time, Duration budget) = 0;

  // Runs `callback` at or after `deadline`. A deadline in the past means "after the I/O that is
  // ready now", and costs no system call. Equal deadlines run in call order.
  virtual TimerId start_timer(TimePoint deadline, std::function<void()> callback) = 0;
  // Has no effect if the timer has run.
  virtual void cancel_timer(TimerId timer_id) = 0;

  // Runs and destroys `job`, possibly on another thread, and then runs `on_finished`, if set, on
  // the loop. `job` must not throw. By default both run in the next loop iteration.
  virtual void start_job(std::function<void()> job, std::function<void()> on_finished);
};

// A restartable timer that is cancelled on destruction. The callback may destroy the timer.
class Timer {
 public:
  Timer(EventLoop& loop, std::function<void()> callback)
      : loop_(loop), callback_(std::move(callback)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  // Replaces the pending deadline, if any.
  void start_at(TimePoint deadline);
  void start_after(Duration delay) { start_at(loop_.get_time() + delay); }
  // Runs the callback in the next loop iteration, unless the timer is already pending.
  void start_soon() {
    if (!is_pending()) start_at(TimePoint{});
  }
  void cancel();
  [[nodiscard]] bool is_pending() const { return timer_id_.has_value(); }

 private:
  EventLoop& loop_;
  std::function<void()> callback_;
  std::optional<TimerId> timer_id_;
};

}  // namespace holdfast
