#include "sql/cache/executable_plan.h"

#include <algorithm>
#include <utility>

namespace holdfast::sql {
namespace {

// A statement keeps its executor while it waits for a lock. More are built on demand.
constexpr std::size_t kMaxIdleExecutorCount = 64;

std::vector<TreeId> list_read_objects(const StatementPlan& plan) {
  // A statement that writes has run to its end before its first row is fetched.
  if (!plan.can_pause) return {};
  std::vector<TreeId> ids = plan.scanned_tree_ids;
  for (const TableLock& lock : plan.table_locks) ids.push_back(lock.table_id);
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

}  // namespace

void ExecutablePlan::set_plan(StatementPlanPtr plan) {
  plan_ = std::move(plan);
  description_ = std::make_shared<const StatementDescription>(
      StatementDescription{.parameter_types = plan_->parameter_types,
                           .columns = plan_->columns,
                           .read_object_ids = list_read_objects(*plan_)});
}

PlanExecutor::StepResult ExecutablePlan::run_step(std::span<const Value> parameters,
                                                  std::span<const Value> literals,
                                                  ExecutionContext& context, RowSink& sink,
                                                  const StepOptions& options) {
  ExecutorPool& pool =
      context.access.is_on_write_thread() ? write_thread_executors_ : worker_executors_;
  // An executor that throws is not reused.
  std::shared_ptr<PlanExecutor> executor;
  if (options.state != nullptr) executor = std::move(options.state->executor.value);
  if (executor == nullptr) {
    if (pool.empty()) pool.push_back(std::make_shared<PlanExecutor>(plan_, context));
    executor = std::move(pool.back());
    pool.pop_back();
  }
  std::ranges::copy(literals,
                    std::ranges::copy(parameters, executor->get_parameters().begin()).out);
  PlanExecutor::StepResult result = executor->run_step(context, sink, options);
  if (executor->has_retained_state()) {
    result.state->executor.value = std::move(executor);
  } else if (&executor->get_plan() == plan_.get() && pool.size() < kMaxIdleExecutorCount) {
    pool.push_back(std::move(executor));
  }
  return result;
}

}  // namespace holdfast::sql
