#include "support/virtual_event_loop.h"

#include <algorithm>
#include <stdexcept>

#include "common/ids.h"

namespace holdfast::testing {

WallTime VirtualEventLoop::get_wall_time() {
  constexpr std::chrono::sys_days kStartDate = std::chrono::year{2030} / 1 / 1;
  return kStartDate + time_.time_since_epoch();
}

bool VirtualEventLoop::has_used_budget(TimePoint, Duration) { return random_.generate_bool(0.25); }

TimerId VirtualEventLoop::start_timer(TimePoint deadline, std::function<void()> callback) {
  last_timer_id_ = get_successor(last_timer_id_);
  deadline = std::max(deadline, time_);
  callbacks_.emplace(std::pair(deadline, last_timer_id_), std::move(callback));
  deadlines_.emplace(last_timer_id_, deadline);
  return last_timer_id_;
}

void VirtualEventLoop::cancel_timer(TimerId timer_id) {
  if (const auto node = deadlines_.extract(timer_id)) callbacks_.erase({node.mapped(), timer_id});
}

bool VirtualEventLoop::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const TimePoint end_time = time_ + timeout;
  while (!is_done()) {
    if (callbacks_.empty() || callbacks_.begin()->first.first > end_time) {
      time_ = end_time;
      return false;
    }
    const auto node = callbacks_.extract(callbacks_.begin());
    time_ = node.key().first;
    deadlines_.erase(node.key().second);
    node.mapped()();
  }
  return true;
}

void VirtualEventLoop::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void TaskRunner::run_task(std::function<void()> body) {
  const Task task = scheduler.start_task(std::move(body));
  if (!loop.run_until([&] { return !task.is_active(); })) {
    throw std::runtime_error("task did not finish within one hour of virtual time");
  }
}

}  // namespace holdfast::testing
