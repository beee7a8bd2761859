#include "replication/running_clock.h"

#include <algorithm>

namespace holdfast {
namespace {

constexpr std::size_t kMaxPauseCount = 64;

}  // namespace

void RunningClock::record_tick() {
  const TimePoint now = loop_.get_time();
  if (now > last_tick_time_ + max_tick_gap_) add_pause({last_tick_time_ + max_tick_gap_, now});
  last_tick_time_ = now;
}

void RunningClock::suspend_for(Duration duration) {
  record_tick();
  add_pause({last_tick_time_, last_tick_time_ + duration});
}

Duration RunningClock::get_time_since(TimePoint start_time) const {
  const TimePoint end_time = std::min(loop_.get_time(), last_tick_time_ + max_tick_gap_);
  Duration elapsed = end_time - start_time;
  for (auto pause = recent_pauses_.rbegin();
       pause != recent_pauses_.rend() && pause->end_time > start_time; ++pause) {
    elapsed -= std::min(pause->end_time, end_time) - std::max(pause->start_time, start_time);
  }
  return start_time < end_time ? elapsed : Duration::zero();
}

void RunningClock::add_pause(Pause pause) {
  if (!recent_pauses_.empty() && recent_pauses_.back().end_time >= pause.start_time) {
    recent_pauses_.back().end_time = std::max(recent_pauses_.back().end_time, pause.end_time);
    return;
  }
  recent_pauses_.push_back(pause);
  if (recent_pauses_.size() > kMaxPauseCount) recent_pauses_.pop_front();
}

}  // namespace holdfast
