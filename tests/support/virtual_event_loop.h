#pragma once

#include <functional>
#include <map>
#include <unordered_map>
#include <utility>

#include "common/event_loop.h"
#include "common/scheduler.h"
#include "support/seeded_random.h"

namespace holdfast::testing {

// An event loop whose clock advances only to the deadline of the next timer.
class VirtualEventLoop final : public EventLoop {
 public:
  explicit VirtualEventLoop(std::uint64_t seed = 1) : random_(seed) {}

  TimePoint get_time() override { return time_; }
  WallTime get_wall_time() override;
  bool has_used_budget(TimePoint start_time, Duration budget) override;
  TimerId start_timer(TimePoint deadline, std::function<void()> callback) override;
  void cancel_timer(TimerId timer_id) override;

  // Runs timers until `is_done` holds. Returns false if `timeout` of virtual time passes first.
  bool run_until(const std::function<bool()>& is_done, Duration timeout = std::chrono::hours(1));
  void run_for(Duration duration);

 private:
  SeededRandom random_;
  TimePoint time_{std::chrono::seconds(1)};
  TimerId last_timer_id_{};
  std::map<std::pair<TimePoint, TimerId>, std::function<void()>> callbacks_;
  std::unordered_map<TimerId, TimePoint> deadlines_;
};

// A virtual loop and a scheduler whose task failures propagate to the test.
struct TaskRunner {
  explicit TaskRunner(std::uint64_t seed = 1)
      : loop(seed), scheduler(loop, std::rethrow_exception) {}

  // Runs `body` as a task to its end. Throws std::runtime_error if it never finishes.
  void run_task(std::function<void()> body);

  VirtualEventLoop loop;
  Scheduler scheduler;
};

}  // namespace holdfast::testing
