#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "common/event_loop.h"

namespace holdfast {

// Measures how long requests wait behind each other. It advances only while requests are queued and
// keep starting, so a pause of the process or one long step does not count as overload.
class QueueClock {
 public:
  explicit QueueClock(EventLoop& loop) : loop_(loop) {}

  // Each returns the clock's value.
  Duration record_arrival() {
    ++queued_count_;
    return value_;
  }

  Duration record_start() {
    // A short queue costs no reading of the time.
    if (--queued_count_ < kMinQueuedCount) {
      is_running_ = false;
      return value_;
    }
    const TimePoint now = loop_.get_time();
    const Duration step = now - std::exchange(start_time_, now);
    if (std::exchange(is_running_, true)) value_ += std::min(step, kMaxStep);
    return value_;
  }

 private:
  static constexpr std::size_t kMinQueuedCount = 16;
  static constexpr Duration kMaxStep = std::chrono::milliseconds(50);

  EventLoop& loop_;
  std::size_t queued_count_ = 0;
  bool is_running_ = false;
  TimePoint start_time_;  // Of the last request.
  Duration value_{};
};

}  // namespace holdfast
