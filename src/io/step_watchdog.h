#pragma once

#include <pthread.h>

#include <memory>
#include <thread>

#include "io/notice_thread.h"
#include "io/system_event_loop.h"

namespace holdfast {

// Returns the CPU time that `thread` has used.
Duration get_thread_cpu_time(pthread_t thread);

// Broadcasts a BusyNotice once per `interval` while one iteration of `loop` keeps
// using CPU time and `heartbeat_loop` does not iterate. A loop that is paused or blocked gets none.
// Once the iteration has used `max_cpu_time`, the notices end and the loop's thread gets
// kStuckTaskSignal.
class StepWatchdog {
 public:
  // Must be called on the thread of `loop`. `heartbeat_loop` may be the same loop.
  StepWatchdog(const SystemEventLoop& loop, const SystemEventLoop& heartbeat_loop,
               Duration interval, Duration max_cpu_time);
  StepWatchdog(const StepWatchdog&) = delete;
  StepWatchdog& operator=(const StepWatchdog&) = delete;
  ~StepWatchdog();

 private:
  class SharedThread;

  void check_loop();

  const SystemEventLoop& loop_;
  const SystemEventLoop& heartbeat_loop_;
  std::string notice_;
  Duration max_cpu_time_;
  pthread_t loop_thread_ = pthread_self();
  // These four are from the last check.
  std::uint64_t iteration_count_ = loop_.get_iteration_count();
  std::uint64_t heartbeat_loop_count_ = heartbeat_loop_.get_iteration_count();
  Duration cpu_time_ = get_thread_cpu_time(loop_thread_);
  Duration iteration_start_cpu_time_ = cpu_time_;
  // Keeps the descriptor of broadcast_notice() open.
  std::shared_ptr<NoticeThread> notice_thread_ = NoticeThread::get_instance();
  std::shared_ptr<SharedThread> thread_;
};

}  // namespace holdfast
