#pragma once

// Computations that cannot yield run beside the event loop, so that they stall no other task.

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "common/scheduler.h"

namespace holdfast {

// Suspends the calling task, and returns `compute(is_abandoned)` or rethrows its exception.
//
// `compute` may run on another thread, and outlives a task that is cancelled or whose
// `check_interrupts` throws; `is_abandoned` then becomes true. So it must own all that it uses.
template <typename Function>
auto compute_in_background(Scheduler& scheduler, Function compute,
                           const std::function<void()>& check_interrupts = {}) {
  using Result = std::invoke_result_t<Function, const std::atomic<bool>&>;
  const auto result = std::make_shared<std::optional<Result>>();
  scheduler.run_job([result, compute = std::move(compute)](
                        const std::atomic<bool>& is_abandoned) { *result = compute(is_abandoned); },
                    check_interrupts);
  return std::move(**result);
}

// Destroys `object`, possibly on another thread. Does not suspend.
template <typename T>
void destroy_in_background(EventLoop& loop, T object) {
  loop.start_job([owner = std::make_shared<T>(std::move(object))] {}, nullptr);
}

}  // namespace holdfast
