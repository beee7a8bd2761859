#include "simulation/process_loop.h"

#include <algorithm>

#include <utility>

#include "common/ids.h"

namespace holdfast::testing {
namespace {

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

ProcessLoop::ProcessLoop(EventLoop& clock, std::uint64_t seed, double drift)
    : clock_(clock),
      random_(seed),
      rate_(1 + drift),
      offset_(std::chrono::seconds(random_.generate_between(10, 100'000))),
      wakeup_timer_(clock, [this] { run_callback(); }) {}

void ProcessLoop::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (!is_paused && stopped_time_) {
    const TimePoint stopped_time = *std::exchange(stopped_time_, std::nullopt);
    offset_ -= get_time() - stopped_time;
  }
  schedule_wakeup();
}

void ProcessLoop::suspend_clock() {
  stopped_time_ = get_time();
  set_paused(true);
}

TimePoint ProcessLoop::get_time() {
  if (stopped_time_) return *stopped_time_;
  return TimePoint(offset_ + scale_duration(clock_.get_time().time_since_epoch(), rate_));
}

TimerId ProcessLoop::start_timer(TimePoint deadline, std::function<void()> callback) {
  last_timer_id_ = get_successor(last_timer_id_);
  deadline = std::max(deadline, get_time());
  const auto entry =
      callbacks_.emplace(std::pair(deadline, last_timer_id_), std::move(callback)).first;
  deadlines_.emplace(last_timer_id_, deadline);
  if (entry == callbacks_.begin()) schedule_wakeup();
  return last_timer_id_;
}

void ProcessLoop::cancel_timer(TimerId timer_id) {
  if (const auto node = deadlines_.extract(timer_id)) callbacks_.erase({node.mapped(), timer_id});
}

void ProcessLoop::schedule_wakeup() {
  if (is_paused_ || callbacks_.empty()) {
    wakeup_timer_.cancel();
    return;
  }
  const Duration local_delay = std::max(callbacks_.begin()->first.first - get_time(), Duration{});
  wakeup_timer_.start_after(scale_duration(local_delay, 1 / rate_) +
                            Duration(random_.generate_between(1, 8)));
}

void ProcessLoop::run_callback() {
  if (!callbacks_.empty() && callbacks_.begin()->first.first <= get_time()) {
    const auto node = callbacks_.extract(callbacks_.begin());
    deadlines_.erase(node.key().second);
    node.mapped()();
  }
  schedule_wakeup();
}

}  // namespace holdfast::testing
