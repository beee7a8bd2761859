#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "common/scheduler.h"
#include "io/system_event_loop.h"

namespace holdfast {

// Runs blocking system calls on other threads, on behalf of tasks. Threads start on demand, so a
// call queues only while `max_thread_count` others are running. The pool must outlive its callers.
class BlockingCallPool {
 public:
  // `polling_mode` says how an idle thread waits for its next call.
  BlockingCallPool(SystemEventLoop& loop, Scheduler& scheduler, std::string thread_name,
                   std::size_t max_thread_count, PollingMode polling_mode = PollingMode::kOff);
  ~BlockingCallPool();

  // Suspends the calling task until `function` has returned, and rethrows its exception. If the
  // task is cancelled, it unwinds only when `function` has returned or can no longer start.
  void run_call(const std::function<void()>& function);
  // Like run_call(), but a cancelled task unwinds at once, without blocking its thread. `function`
  // must own what it uses, and may end after later calls.
  void run_abandonable_call(std::function<void()> function);

 private:
  struct Call;
  struct Worker;

  void wait_for_call(const std::shared_ptr<Call>& call);
  void submit_call(const std::shared_ptr<Call>& call);
  void withdraw_call(const std::shared_ptr<Call>& call);
  void run_worker(Worker& worker);

  SystemEventLoop& loop_;
  Scheduler& scheduler_;
  std::string thread_name_;
  std::size_t max_thread_count_;
  PollingMode polling_mode_;
  std::vector<std::unique_ptr<Worker>> workers_;

  std::mutex mutex_;
  std::condition_variable call_finished_;
  std::deque<std::shared_ptr<Call>> queued_calls_;
  // A stack, so that consecutive calls reuse the thread whose caches are warm.
  std::vector<Worker*> idle_workers_;
  bool is_stopping_ = false;
};

}  // namespace holdfast
