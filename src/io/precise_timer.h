#pragma once

#include <sys/timerfd.h>

#include <functional>
#include <optional>

#include "io/system_event_loop.h"

namespace holdfast {

// A timer with microsecond resolution; the loop's own timers round up to a millisecond. It takes a
// descriptor, and a system call for each change of the deadline. The callback must not destroy it.
class PreciseTimer final : private PolledDescriptor {
 public:
  PreciseTimer(SystemEventLoop& loop, std::function<void()> callback)
      : PolledDescriptor(loop), callback_(std::move(callback)) {
    FileDescriptor descriptor(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
    if (!descriptor.is_valid()) throw_system_error("cannot create a timerfd");
    // Edge-triggered: every expiry is an event, so the counter needs no read.
    start_polling(std::move(descriptor), EPOLLIN | EPOLLET);
  }

  // Runs the callback no later than `deadline`. An earlier pending deadline stays in effect.
  void start_by(TimePoint deadline) {
    if (deadline_ && *deadline_ <= deadline) return;
    deadline_ = deadline;
    // The value 0 would disarm the timer.
    const Duration time = std::max(deadline.time_since_epoch(), Duration(1));
    const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
    const itimerspec setting{
        .it_value = {.tv_sec = seconds.count(),
                     .tv_nsec = std::chrono::nanoseconds(time - seconds).count()}};
    if (timerfd_settime(get_descriptor(), TFD_TIMER_ABSTIME, &setting, nullptr) != 0) {
      throw_system_error("cannot set a timerfd");
    }
  }

 private:
  void handle_events(std::uint32_t /*events*/) override {
    deadline_.reset();
    callback_();
  }

  std::function<void()> callback_;
  std::optional<TimePoint> deadline_;
};

}  // namespace holdfast
