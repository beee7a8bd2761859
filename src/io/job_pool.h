#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <optional>
#include <thread>

namespace holdfast {

// Runs computations in arrival order on four threads. While others wait, a job that has run for
// long loses its slot: it continues on its thread at a low priority, and a new thread takes the
// slot.
class JobPool {
 public:
  JobPool();
  // Waits for the running jobs, and discards the others.
  ~JobPool();

  // Thread-safe. `job` must not throw, and is destroyed on its thread.
  void start_job(absl::AnyInvocable<void()> job);

 private:
  using Clock = std::chrono::steady_clock;

  struct Worker {
    pid_t thread_id = 0;
    std::optional<Clock::time_point> job_start_time;
    bool is_demoted = false;
    bool has_ended = false;
    std::jthread thread;
  };

  void add_worker();
  void run_worker(Worker& worker);
  void demote_long_jobs();

  std::mutex mutex_;  // Guards the fields below, and those of each Worker.
  std::condition_variable job_queued_;
  std::condition_variable backlog_started_;
  std::deque<absl::AnyInvocable<void()>> queued_jobs_;
  bool is_stopping_ = false;
  std::list<Worker> workers_;
  std::jthread supervisor_;
};

}  // namespace holdfast
