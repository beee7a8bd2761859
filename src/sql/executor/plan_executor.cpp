#include "sql/executor/plan_executor.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "common/fiber.h"
#include "sql/executor/run_plan.h"

namespace holdfast::sql {
namespace {

// A smaller state is loaded at each step, so that an idle cursor does not occupy an executor.
constexpr std::size_t kMinRetainedLoadCost = std::size_t{16} << 10;

}  // namespace

PlanExecutor::PlanExecutor(StatementPlanPtr plan, ExecutionContext& context)
    : plan_(std::move(plan)),
      runtime_(context),
      evaluator_(runtime_, plan_->slot_count,
                 plan_->parameter_types.size() + plan_->literal_types.size(), plan_->cache_count,
                 this),
      foreign_keys_(runtime_),
      result_(*plan_, build_operator(*plan_->root.plan), evaluator_) {
  ctes_.reserve(plan_->ctes.size());
  work_tables_.reserve(plan_->ctes.size());
  for (const CtePlan& cte : plan_->ctes) {
    ctes_.emplace_back(cte, *this);
    work_tables_.emplace_back(runtime_);
  }
  subqueries_.reserve(plan_->subqueries.size());
  for (const SubqueryPlan& subquery : plan_->subqueries) {
    const PlanNode* source = subquery.source.plan.get();
    subqueries_.push_back(source == nullptr ? nullptr
                                            : std::make_unique<SubqueryRunner>(
                                                  subquery, build_operator(*source), evaluator_));
  }
}

PlanExecutor::~PlanExecutor() = default;

Operator& PlanExecutor::build_operator(const PlanNode& node) {
  check_stack_depth();
  OperatorPtr result = std::visit(
      [this](const auto& operation) { return make_operator(operation, *this); }, node.operation);
  if (lock_collector_ == nullptr) saved_operators_.push_back(result.get());
  return *operators_.emplace_back(std::move(result));
}

Operator& PlanExecutor::build_collecting_operator(const PlanNode& node, LockCollector& collector) {
  lock_collector_ = &collector;
  const absl::Cleanup reset_collector = [this] { lock_collector_ = nullptr; };
  return build_operator(node);
}

PlanExecutor::StepResult PlanExecutor::run_step(ExecutionContext& context, RowSink& sink,
                                                const StepOptions& options) {
  runtime_.set_context(context, options.is_repetition);
  context.running_plan = plan_.get();
  const absl::Cleanup end_plan = [&] { context.running_plan = nullptr; };
  can_pause_ = plan_->can_pause && (options.pause.storage != nullptr || options.is_repetition);
  StepResult result;
  std::exception_ptr failure;
  try {
    produce_rows(sink, options, result);
  } catch (const SqlException&) {
    failure = std::current_exception();
  }
  // An error, too, tells the client about the rows that were read.
  result.has_unlocked_reads = unlocked_reads_.finish_step();
  if (has_retained_state_) return result;
  // After an error too, because the destructor would free large buffers in one long step.
  release_operators();
  result_.finish_execution();
  pause_history_ = {};
  if (failure) std::rethrow_exception(failure);
  foreign_keys_.finish_statement();
  runtime_.release_all_memory();
  return result;
}

void PlanExecutor::produce_rows(RowSink& sink, const StepOptions& options, StepResult& result) {
  start_step(options);
  const std::size_t initial_size = runtime_.get_charged_size();
  while ((result.row_count < options.max_row_count || !plan_->can_pause) && result_.read_next()) {
    ++result.row_count;
    if (!plan_->columns || sink.write_row(result_.get_row()) || !can_pause_) continue;
    if (!options.is_repetition && !result_.is_finished()) {
      const std::size_t size = runtime_.get_charged_size();
      result.state = pause_execution(options.pause, size - std::min(size, initial_size));
    }
    return;
  }
  // A CTE reads only earlier ones, so in reverse order the discarded rows have no reader left.
  for (std::size_t index = ctes_.size(); index-- > 0;) {
    if (plan_->ctes[index].is_data_modifying) ctes_[index].drain_source();
  }
}

void PlanExecutor::start_step(const StepOptions& options) {
  if (std::exchange(has_retained_state_, false)) return;
  if (options.state != nullptr && options.state->has_started()) {
    OperatorState state(runtime_, options.pause.storage, pause_history_, *options.state);
    return serialize_state(state);
  }
  if (!options.is_repetition) evaluator_.test_condition(plan_->operand_check);
  result_.start_rows();
}

QueryState PlanExecutor::pause_execution(const PauseOptions& options, std::size_t new_buffer_size) {
  OperatorState state(runtime_, options.storage, pause_history_);
  result_.read_ahead(new_buffer_size, options.has_row_limit, state);
  if (!result_.needs_operators()) release_operators();
  for (const OperatorPtr& plan_operator : operators_) plan_operator->finish_step();
  serialize_state(state);
  // The next step may have other settings.
  evaluator_.clear_cached_values();
  has_retained_state_ = state.get_load_cost() >= kMinRetainedLoadCost;
  return state.finish_saving();
}

void PlanExecutor::serialize_state(OperatorState& state) {
  bool needs_operators = result_.needs_operators();
  state.serialize_fields(needs_operators);
  if (needs_operators) {
    for (Operator* plan_operator : saved_operators_) plan_operator->serialize_reused_state(state);
    for (const std::unique_ptr<SubqueryRunner>& subquery : subqueries_) {
      if (subquery) subquery->serialize_state(state);
    }
    for (std::size_t index = 0; index < ctes_.size(); ++index) {
      if (!plan_->ctes[index].is_correlated) ctes_[index].serialize_state(state);
    }
  }
  result_.serialize_state(state);
  if (!state.keeps_slots()) return;
  for (Value& value : std::span(evaluator_.get_slots(), plan_->slot_count))
    state.serialize_fields(value);
}

void PlanExecutor::release_operators() {
  for (const OperatorPtr& plan_operator : operators_) plan_operator->finish_execution();
  for (const std::unique_ptr<SubqueryRunner>& subquery : subqueries_) {
    if (subquery) subquery->clear_results();
  }
  for (CteBuffer& cte : ctes_) cte.clear();
  for (RowStore& work_table : work_tables_) work_table.clear();
  evaluator_.clear_values();
}

Value PlanExecutor::evaluate_subquery(const Expression& expression) {
  return subqueries_[expression.index]->compute_result(expression.arguments);
}

std::uint64_t run_plan(const StatementPlanPtr& plan, ExecutionContext& context, RowSink& sink) {
  return PlanExecutor(plan, context).run_step(context, sink, {}).row_count;
}

}  // namespace holdfast::sql
