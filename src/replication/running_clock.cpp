#include "replication/running_clock.h"

#include <algorithm>

namespace holdfast {
namespace {

constexpr std::size_t kMaxPauseCount = 64;

}  // namespace

void RunningClock::record_tick() {
  const TimePoint now = loop_.get_time();
  if (now > last_tick_time_ + max_tick_gap_) {
    recent_pauses_.push_back({last_tick_time_ + max_tick_gap_, now});
    if (recent_pauses_.size() > kMaxPauseCount) recent_pauses_.pop_front();
  }
  last_tick_time_ = now;
}

Duration RunningClock::get_time_since(TimePoint start_time) const {
  Duration elapsed = std::min(loop_.get_time(), last_tick_time_ + max_tick_gap_) - start_time;
  for (auto pause = recent_pauses_.rbegin();
       pause != recent_pauses_.rend() && pause->end_time > start_time; ++pause) {
    elapsed -= pause->end_time - std::max(pause->start_time, start_time);
  }
  return std::max(elapsed, Duration::zero());
}

}  // namespace holdfast
