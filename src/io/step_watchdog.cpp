#include "io/step_watchdog.h"

#include <ctime>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "io/crash_handler.h"
#include "io/tcp_network.h"

namespace holdfast {

Duration get_thread_cpu_time(pthread_t thread) {
  clockid_t clock_id{};
  pthread_getcpuclockid(thread, &clock_id);
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::floor<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

// One thread runs the checks of all watchdogs, because wake-ups are most of an idle node's cost.
class StepWatchdog::SharedThread {
 public:
  explicit SharedThread(Duration interval) : interval_(interval) {}

  static std::shared_ptr<SharedThread> get_instance(Duration interval) {
    static std::mutex mutex;
    static std::map<Duration, std::weak_ptr<SharedThread>> instances_by_interval;
    const std::scoped_lock lock(mutex);
    std::shared_ptr<SharedThread> instance = instances_by_interval[interval].lock();
    if (!instance)
      instances_by_interval[interval] = instance = std::make_shared<SharedThread>(interval);
    return instance;
  }

  void add_watchdog(StepWatchdog& watchdog) {
    const std::scoped_lock lock(mutex_);
    watchdogs_.push_back(&watchdog);
  }

  void remove_watchdog(StepWatchdog& watchdog) {
    const std::scoped_lock lock(mutex_);
    std::erase(watchdogs_, &watchdog);
  }

 private:
  void check_loops(const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "watchdog");
    while (!stop_token.stop_requested()) {
      std::this_thread::sleep_for(interval_);
      const std::scoped_lock lock(mutex_);
      for (StepWatchdog* watchdog : watchdogs_) watchdog->check_loop();
    }
  }

  Duration interval_;
  std::mutex mutex_;
  std::vector<StepWatchdog*> watchdogs_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { check_loops(stop_token); }};
};

StepWatchdog::StepWatchdog(const SystemEventLoop& loop, const SystemEventLoop& heartbeat_loop,
                           Duration interval, Duration max_cpu_time)
    : loop_(loop),
      heartbeat_loop_(heartbeat_loop),
      notice_(encode_notice(BusyNotice{})),
      max_cpu_time_(max_cpu_time),
      thread_(SharedThread::get_instance(interval)) {
  thread_->add_watchdog(*this);
}

StepWatchdog::~StepWatchdog() { thread_->remove_watchdog(*this); }

void StepWatchdog::check_loop() {
  const Duration previous_cpu_time = std::exchange(cpu_time_, get_thread_cpu_time(loop_thread_));
  const std::uint64_t previous_count = std::exchange(iteration_count_, loop_.get_iteration_count());
  const std::uint64_t previous_heartbeat_loop_count =
      std::exchange(heartbeat_loop_count_, heartbeat_loop_.get_iteration_count());
  if (iteration_count_ != previous_count) {
    iteration_start_cpu_time_ = cpu_time_;
  } else if (cpu_time_ - iteration_start_cpu_time_ > max_cpu_time_) {
    pthread_kill(loop_thread_, kStuckTaskSignal);
  } else if (cpu_time_ > previous_cpu_time &&
             heartbeat_loop_count_ == previous_heartbeat_loop_count) {
    broadcast_notice(notice_);
  }
}

}  // namespace holdfast
