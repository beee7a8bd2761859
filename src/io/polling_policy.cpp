#include "io/polling_policy.h"

#include <sched.h>

#include <algorithm>

#include "io/cpu_limits.h"

namespace holdfast {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMinCoreCount = 4;
// The number of recent waits that dominate the mean.
constexpr int kMeanWaitCount = 16;
constexpr int kPollTimePerWorkTime = 8;
// Long enough for the kernel to move a competing thread to an idle core, if there is one.
constexpr Duration kSampleTime = 10ms;
constexpr Duration kMinSuspensionTime = 2ms;
constexpr Duration kMaxSuspensionTime = 2s;

TimePoint read_clock() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

}  // namespace

PollingMode choose_polling_mode() {
  const bool has_spare_cores = !read_cpu_quota() && get_usable_core_count() >= kMinCoreCount;
  return has_spare_cores ? PollingMode::kAdaptive : PollingMode::kOff;
}

bool PollingPolicy::should_poll(TimePoint now) const {
  return mode_ == PollingMode::kAdaptive && now >= resume_time_ &&
         mean_wait_time_ < get_max_poll_time() / 2;
}

// Under heavy load, work arrives in large batches with long gaps. Blocking in those would make the
// busiest thread wake all the others.
Duration PollingPolicy::get_max_poll_time() const {
  return std::max(kBasePollTime, kPollTimePerWorkTime * mean_work_time_);
}

void PollingPolicy::record_work(Duration work_time) {
  mean_work_time_ += (std::min(work_time, kBasePollTime) - mean_work_time_) / kMeanWaitCount;
}

void PollingPolicy::record_wait(Duration wait_time) {
  mean_wait_time_ +=
      (std::min(wait_time, 2 * get_max_poll_time()) - mean_wait_time_) / kMeanWaitCount;
}

void PollingPolicy::record_polling(TimePoint now, Duration poll_time, Duration displaced_time) {
  poll_time_ += poll_time;
  displaced_time_ += displaced_time;
  if (2 * displaced_time_ >= kSampleTime) {
    suspension_time_ = std::clamp(4 * suspension_time_, kMinSuspensionTime, kMaxSuspensionTime);
    resume_time_ = now + suspension_time_;
  } else if (poll_time_ >= kSampleTime) {
    suspension_time_ /= 2;
  } else {
    return;
  }
  poll_time_ = displaced_time_ = {};
}

void poll_then_block(PollingPolicy& policy, absl::FunctionRef<bool()> poll_once,
                     absl::FunctionRef<void()> block) {
  const TimePoint start_time = read_clock();
  const TimePoint deadline =
      policy.should_poll(start_time) ? start_time + policy.get_max_poll_time() : start_time;
  TimePoint now = start_time;
  Duration displaced_time{};
  bool is_ready = false;
  while (now < deadline) {
    is_ready = poll_once();
    if (is_ready) break;
    // The event may depend on a thread that is waiting for this core.
    sched_yield();
    const Duration step_time = read_clock() - now;
    if (step_time > policy.get_tolerated_time()) displaced_time += step_time;
    now += step_time;
  }
  policy.record_polling(now, now - start_time, displaced_time);
  if (!is_ready) {
    block();
    now = read_clock();
  }
  policy.record_wait(now - start_time);
}

}  // namespace holdfast
