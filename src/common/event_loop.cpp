#include "common/event_loop.h"

namespace holdfast {

void EventLoop::start_job(std::function<void()> job, std::function<void()> on_finished) {
  start_timer(TimePoint{}, [job = std::move(job), on_finished = std::move(on_finished)] {
    job();
    if (on_finished) on_finished();
  });
}

void Timer::start_at(TimePoint deadline) {
  cancel();
  timer_id_ = loop_.start_timer(deadline, [this] {
    timer_id_.reset();
    const std::function<void()> callback = callback_;
    callback();
  });
}

void Timer::cancel() {
  if (timer_id_) loop_.cancel_timer(*timer_id_);
  timer_id_.reset();
}

}  // namespace holdfast
