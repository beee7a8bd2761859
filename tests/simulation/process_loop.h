#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "common/event_loop.h"
#include "support/seeded_random.h"

namespace holdfast::testing {

// The event loop of one simulated process. It runs on the simulation's loop, has its own drifting
// clock, takes a few microseconds per callback, and can be paused between any two callbacks.
class ProcessLoop final : public EventLoop {
 public:
  // The local clock gains `drift` seconds per second, or loses them if `drift` is negative.
  ProcessLoop(EventLoop& clock, std::uint64_t seed, double drift);

  void set_paused(bool is_paused);
  // Pauses the process and stops its clock, as the suspension of a virtual machine does.
  void suspend_clock();
  void set_wall_clock_offset(Duration offset) { wall_clock_offset_ = offset; }

  TimePoint get_time() override;
  WallTime get_wall_time() override { return clock_.get_wall_time() + wall_clock_offset_; }
  bool has_used_budget(TimePoint, Duration) override { return random_.generate_bool(0.25); }
  TimerId start_timer(TimePoint deadline, std::function<void()> callback) override;
  void cancel_timer(TimerId timer_id) override;

 private:
  void schedule_wakeup();
  void run_callback();

  EventLoop& clock_;
  Duration wall_clock_offset_{};
  SeededRandom random_;
  double rate_;
  Duration offset_;
  bool is_paused_ = false;
  std::optional<TimePoint> stopped_time_;
  TimerId last_timer_id_{};
  std::map<std::pair<TimePoint, TimerId>, std::function<void()>> callbacks_;
  std::unordered_map<TimerId, TimePoint> deadlines_;
  Timer wakeup_timer_;
};

}  // namespace holdfast::testing
