#pragma once

// Chooses the thread of a plan. See txn/README.md for write lists.

#include <absl/functional/function_ref.h>

#include "sql/cache/executable_plan.h"

namespace holdfast::sql {

// Returns whether the plan would need more than a few round trips to the write thread. It then
// records a write list, or if that fails, runs there.
bool needs_write_thread(const StatementPlan& plan, const ExecutionContext& context);

// Returns `run(sink)`, or the result of `run` with a sink that passes its rows to `sink`. `run`
// may be called several times, and what an earlier call has assigned is void.
[[nodiscard]] bool run_on_best_thread(ExecutablePlan& plan, const PauseOptions& pause,
                                      ExecutionContext& context, RowSink& sink,
                                      absl::FunctionRef<bool(RowSink&)> run);

}  // namespace holdfast::sql
