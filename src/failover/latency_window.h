#pragma once

#include <deque>
#include <optional>

#include "common/event_loop.h"

namespace holdfast {

// How slow something has lately been. The default value says that nothing is known.
struct LatencyRange {
  Duration low{};                   // Reached in most intervals of the window.
  Duration high = Duration::max();  // Exceeded, or unknown, in at most a quarter of them.
};

// Keeps the highest latency of each of the last 16 intervals.
class LatencyWindow {
 public:
  void add_sample(Duration latency);
  // Ends the current interval if it has lasted for `interval`.
  void advance_time(TimePoint now, Duration interval);

  [[nodiscard]] LatencyRange get_range() const { return range_; }

 private:
  TimePoint interval_end_time_;
  std::optional<Duration> current_maximum_;
  std::deque<std::optional<Duration>> maxima_;
  LatencyRange range_;
};

}  // namespace holdfast
