#pragma once

#include <pthread.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

#include "common/event_loop.h"

namespace holdfast {

// Calls `run_step` on its own thread until destruction, and pauses for the time that it returns.
// Declare it after the state that the step uses.
class PeriodicThread {
 public:
  PeriodicThread(const char* thread_name, std::function<Duration()> run_step)
      : thread_(
            [this, thread_name, run_step = std::move(run_step)](const std::stop_token& stop_token) {
              pthread_setname_np(pthread_self(), thread_name);
              while (!stop_token.stop_requested()) {
                const Duration pause = run_step();
                std::unique_lock lock(mutex_);
                step_requested_.wait_for(lock, stop_token, pause,
                                         [this] { return is_step_requested_; });
                is_step_requested_ = false;
              }
            }) {}

  // Ends the current or the next pause. May be called on any thread.
  void request_step() {
    const std::scoped_lock lock(mutex_);
    is_step_requested_ = true;
    step_requested_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any step_requested_;
  bool is_step_requested_ = false;
  std::jthread thread_;
};

}  // namespace holdfast
