#pragma once

#include <deque>

#include "common/event_loop.h"

namespace holdfast {

// Measures time during which this process was running, so that a node does not blame its peers or
// its disk for its own pause.
class RunningClock {
 public:
  RunningClock(EventLoop& loop, Duration tick_interval)
      : loop_(loop), max_tick_gap_(2 * tick_interval), last_tick_time_(loop.get_time()) {}

  // Must be called once per `tick_interval`. A gap of more than two intervals is a pause.
  void record_tick();
  // Counts the next `duration` as a pause, because a member of the pair is in a long step.
  void suspend_for(Duration duration);
  // Returns the time since `start_time`, without pauses.
  [[nodiscard]] Duration get_time_since(TimePoint start_time) const;

 private:
  struct Pause {
    TimePoint start_time;
    TimePoint end_time;
  };

  void add_pause(Pause pause);

  EventLoop& loop_;
  Duration max_tick_gap_;
  TimePoint last_tick_time_;
  std::deque<Pause> recent_pauses_;  // Disjoint and ascending.
};

}  // namespace holdfast
