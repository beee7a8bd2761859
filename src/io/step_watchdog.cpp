#include "io/step_watchdog.h"

#include <ctime>
#include <utility>

#include "io/crash_handler.h"
#include "io/tcp_network.h"

namespace holdfast {

StepWatchdog::StepWatchdog(const SystemEventLoop& loop, Duration interval, Duration max_cpu_time)
    : loop_(loop),
      interval_(interval),
      max_cpu_time_(max_cpu_time),
      thread_([this](const std::stop_token& stop_token) { watch_loop(stop_token); }) {}

void StepWatchdog::watch_loop(const std::stop_token& stop_token) const {
  pthread_setname_np(pthread_self(), "watchdog");
  const std::string notice = encode_notice(BusyNotice{});
  std::uint64_t iteration_count = loop_.get_iteration_count();
  Duration cpu_time = get_cpu_time();
  Duration start_cpu_time = cpu_time;
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(interval_);
    const Duration previous_cpu_time = std::exchange(cpu_time, get_cpu_time());
    const std::uint64_t previous_count =
        std::exchange(iteration_count, loop_.get_iteration_count());
    if (iteration_count != previous_count) {
      start_cpu_time = cpu_time;
    } else if (cpu_time - start_cpu_time > max_cpu_time_) {
      pthread_kill(loop_thread_, kStuckTaskSignal);
    } else if (cpu_time > previous_cpu_time) {
      broadcast_notice(notice);
    }
  }
}

Duration StepWatchdog::get_cpu_time() const {
  clockid_t clock_id{};
  pthread_getcpuclockid(loop_thread_, &clock_id);
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::floor<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

}  // namespace holdfast
