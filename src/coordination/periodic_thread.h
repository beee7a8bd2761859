#pragma once

#include <pthread.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "common/event_loop.h"

namespace holdfast {

// Calls `run_step` on its own thread until destruction, and pauses for the time that it returns.
// Declare it after the state that the step uses.
class PeriodicThread {
 public:
  PeriodicThread(const char* thread_name, std::function<Duration()> run_step)
      : thread_([thread_name, run_step = std::move(run_step)](const std::stop_token& stop_token) {
          pthread_setname_np(pthread_self(), thread_name);
          std::mutex mutex;
          std::condition_variable_any stop_requested;
          std::unique_lock lock(mutex);
          while (!stop_token.stop_requested()) {
            stop_requested.wait_for(lock, stop_token, run_step(), [] { return false; });
          }
        }) {}

 private:
  std::jthread thread_;
};

}  // namespace holdfast
