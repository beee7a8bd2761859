#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "common/event_loop.h"

namespace holdfast {

enum class PollingMode : std::uint8_t { kAdaptive, kOff };

// Returns kAdaptive, unless the process has a CPU quota, which polling would use up, or fewer than
// four cores, where it gains nothing.
PollingMode choose_polling_mode();

// Decides whether a thread polls for its next event before it blocks. Waking a blocked thread costs
// the waker an interrupt and the event tens of microseconds; see journal/busy-polling.md.
//
// A thread polls only while its recent waits were short, or not much longer than the work between
// them. So an idle or lightly loaded process does not poll. It stops for a while if other threads
// need its core.
class PollingPolicy {
 public:
  // Another thread may take the core for `tolerated_time` at once without counting as contention.
  explicit PollingPolicy(PollingMode mode, Duration tolerated_time = Duration(20))
      : mode_(mode), tolerated_time_(tolerated_time) {}

  [[nodiscard]] PollingMode get_mode() const { return mode_; }
  [[nodiscard]] Duration get_tolerated_time() const { return tolerated_time_; }
  // Returns whether a wait that starts at `now` polls, for up to get_max_poll_time().
  [[nodiscard]] bool should_poll(TimePoint now) const;
  [[nodiscard]] Duration get_max_poll_time() const;
  // Records the computation between two waits.
  void record_work(Duration work_time);
  // Records a whole wait, whether it polled or blocked.
  void record_wait(Duration wait_time);
  // Records that the thread polled for `poll_time`, during which other threads had its core for
  // `displaced_time`.
  void record_polling(TimePoint now, Duration poll_time, Duration displaced_time);

 private:
  static constexpr Duration kBasePollTime{500};

  PollingMode mode_;
  Duration tolerated_time_;
  Duration mean_wait_time_ = kBasePollTime;
  Duration mean_work_time_{};
  // The totals of the current sample.
  Duration poll_time_{};
  Duration displaced_time_{};
  Duration suspension_time_{};
  TimePoint resume_time_;
};

// Waits for an event on the calling thread: calls `poll_once` for as long as `policy` allows, and
// then `block`, unless `poll_once` has returned true.
void poll_then_block(PollingPolicy& policy, absl::FunctionRef<bool()> poll_once,
                     absl::FunctionRef<void()> block);

}  // namespace holdfast
