#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include "common/scheduler.h"

namespace holdfast {

// A thread with its own event loop, beside the node's write thread. Callbacks arrive in order.
class WorkerThread {
 public:
  virtual ~WorkerThread() = default;

  [[nodiscard]] virtual Scheduler& get_scheduler() = 0;
  virtual void post_to_worker(absl::AnyInvocable<void()> callback) = 0;
  virtual void post_to_write_thread(absl::AnyInvocable<void()> callback) = 0;
  // Runs `function` on the worker, outside any task, and blocks the write thread meanwhile.
  virtual void run_blocking(absl::FunctionRef<void()> function) = 0;
};

}  // namespace holdfast
