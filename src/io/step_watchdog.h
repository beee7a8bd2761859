#pragma once

#include <pthread.h>

#include <memory>
#include <thread>

#include "io/notice_thread.h"
#include "io/system_event_loop.h"

namespace holdfast {

// Returns the CPU time that `thread` has used.
Duration get_thread_cpu_time(pthread_t thread);

// A thread that broadcasts a BusyNotice once per `interval` while one iteration of `loop` keeps
// using CPU time and `heartbeat_loop` does not iterate. A loop that is paused or blocked gets none.
// Once the iteration has used `max_cpu_time`, the notices end and the loop's thread gets
// kStuckTaskSignal.
class StepWatchdog {
 public:
  // Must be called on the thread of `loop`. `heartbeat_loop` may be the same loop.
  StepWatchdog(const SystemEventLoop& loop, const SystemEventLoop& heartbeat_loop,
               Duration interval, Duration max_cpu_time);

 private:
  void watch_loop(const std::stop_token& stop_token) const;

  const SystemEventLoop& loop_;
  const SystemEventLoop& heartbeat_loop_;
  Duration interval_;
  Duration max_cpu_time_;
  pthread_t loop_thread_ = pthread_self();
  // Keeps the descriptor of broadcast_notice() open until thread_ has ended.
  std::shared_ptr<NoticeThread> notice_thread_ = NoticeThread::get_instance();
  std::jthread thread_;
};

}  // namespace holdfast
