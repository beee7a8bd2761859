#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <thread>

#include "common/worker_thread.h"
#include "io/step_watchdog.h"
#include "io/system_event_loop.h"

namespace holdfast {

// The write thread constructs and destroys it.
class SystemWorkerThread final : public WorkerThread {
 public:
  // The last two parameters are those of the thread's StepWatchdog.
  SystemWorkerThread(SystemEventLoop& write_loop, std::string name, Duration watchdog_interval,
                     Duration max_step_cpu_time);
  ~SystemWorkerThread() override;

  // Blocks the write thread if the worker's loop has neither iterated nor used CPU time since
  // the previous call. The node then falls silent, so a stuck worker causes a takeover.
  void wait_if_stuck();
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] Duration get_busy_time() const { return loop_.get_busy_time(); }

  [[nodiscard]] Scheduler& get_scheduler() override { return scheduler_; }
  void post_to_worker(absl::AnyInvocable<void()> callback) override {
    loop_.post_callback(std::move(callback));
  }
  void post_to_write_thread(absl::AnyInvocable<void()> callback) override {
    write_loop_.post_callback(std::move(callback));
  }
  void run_blocking(absl::FunctionRef<void()> function) override;

 private:
  SystemEventLoop& write_loop_;
  std::string name_;
  std::atomic<bool> has_iterated_ = true;
  Duration cpu_time_{};  // Of the worker, at the last wait_if_stuck().
  SystemEventLoop loop_;
  Scheduler scheduler_;
  std::jthread thread_;
};

}  // namespace holdfast
