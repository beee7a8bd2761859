#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>
#include <vector>

#include "sql/executor/plan_executor.h"
#include "sql/executor/speculation.h"

namespace holdfast::sql {

// Parallel to StatementPlan::literal_types.
using LiteralValues = absl::InlinedVector<Value, 4>;

// A plan, and executors that are ready to run it.
class ExecutablePlan {
 public:
  explicit ExecutablePlan(StatementPlanPtr plan) { set_plan(std::move(plan)); }

  [[nodiscard]] const StatementPlan& get_plan() const { return *plan_; }
  // The description of the query itself.
  [[nodiscard]] const std::shared_ptr<const StatementDescription>& get_description() const {
    return description_;
  }

  // Calls PlanExecutor::run_step() on the executor that `options.state` retains, or an idle one.
  PlanExecutor::StepResult run_step(std::span<const Value> parameters,
                                    std::span<const Value> literals, ExecutionContext& context,
                                    RowSink& sink, const StepOptions& options);
  // For the worker.
  [[nodiscard]] SpeculationBackoff& get_speculation_backoff() { return speculation_backoff_; }

 protected:
  ExecutablePlan() = default;

  void set_plan(StatementPlanPtr plan);

 private:
  using ExecutorPool = std::vector<std::shared_ptr<PlanExecutor>>;

  // The write thread reads it while the worker changes the reference count before it.
  alignas(kFalseSharingSize) StatementPlanPtr plan_;
  std::shared_ptr<const StatementDescription> description_;
  // Each thread keeps its idle executors in its own CPU cache.
  ExecutorPool worker_executors_;
  SpeculationBackoff speculation_backoff_;
  alignas(kFalseSharingSize) ExecutorPool write_thread_executors_;
};

using ExecutablePlanPtr = std::shared_ptr<ExecutablePlan>;

}  // namespace holdfast::sql
