#include "io/step_watchdog.h"

#include <ctime>
#include <utility>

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

StepWatchdog::StepWatchdog(const SystemEventLoop& loop, const SystemEventLoop& heartbeat_loop,
                           Duration interval, Duration max_cpu_time)
    : loop_(loop),
      heartbeat_loop_(heartbeat_loop),
      interval_(interval),
      max_cpu_time_(max_cpu_time),
      thread_([this](const std::stop_token& stop_token) { watch_loop(stop_token); }) {}

void StepWatchdog::watch_loop(const std::stop_token& stop_token) const {
  pthread_setname_np(pthread_self(), "watchdog");
  const std::string notice = encode_notice(BusyNotice{});
  std::uint64_t iteration_count = loop_.get_iteration_count();
  std::uint64_t heartbeat_loop_count = heartbeat_loop_.get_iteration_count();
  Duration cpu_time = get_thread_cpu_time(loop_thread_);
  Duration start_cpu_time = cpu_time;
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(interval_);
    const Duration previous_cpu_time = std::exchange(cpu_time, get_thread_cpu_time(loop_thread_));
    const std::uint64_t previous_count =
        std::exchange(iteration_count, loop_.get_iteration_count());
    const std::uint64_t previous_heartbeat_loop_count =
        std::exchange(heartbeat_loop_count, heartbeat_loop_.get_iteration_count());
    if (iteration_count != previous_count) {
      start_cpu_time = cpu_time;
    } else if (cpu_time - start_cpu_time > max_cpu_time_) {
      pthread_kill(loop_thread_, kStuckTaskSignal);
    } else if (cpu_time > previous_cpu_time &&
               heartbeat_loop_count == previous_heartbeat_loop_count) {
      broadcast_notice(notice);
    }
  }
}

}  // namespace holdfast
