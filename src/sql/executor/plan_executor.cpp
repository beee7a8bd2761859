#include "sql/executor/plan_executor.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "common/fiber.h"
#include "sql/distribution/distribution_context.h"
#include "sql/executor/run_plan.h"
#include "sql/planner/parallel_plans.h"
#include "sql/types/storage_encoding.h"
#include "storage/checksum.h"

namespace holdfast::sql {
namespace {

// A smaller state is loaded at each step, so that an idle cursor does not occupy an executor.
constexpr std::size_t kMinRetainedLoadCost = std::size_t{16} << 10;

std::uint64_t compute_row_checksum(std::span<const Value> row) {
  std::string bytes;
  for (const Value& value : row) append_stored_value(bytes, value);
  return storage::compute_checksum(bytes);
}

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
    work_tables_.emplace_back(runtime_, RowStore::Spilling::kWhenFull);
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
  // A pause after a spill may have to read all rows ahead, which would hasten their side effects.
  const bool defers_effects =
      can_pause_ && options.pause.has_row_limit &&
      (plan_->read_ahead.has_root_side_effects || plan_->read_ahead.has_output_side_effects);
  runtime_.get_spill_policy().set_enabled(
      !defers_effects && context.access.get_temporary_space().create_file != nullptr);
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
  if (context.distribution != nullptr && context.caller == nullptr &&
      context.distribution->on_rows_written)
    context.distribution->on_rows_written(context);
  foreign_keys_.finish_statement();
  runtime_.release_all_memory();
  return result;
}

std::optional<std::size_t> PlanExecutor::find_part_input(const AppendNode& node) const {
  if (!is_helper()) return std::nullopt;
  for (const auto& [append, input_index] : divided_scans_[part_->scan_index].append_inputs) {
    if (append == &node) return input_index;
  }
  return std::nullopt;
}

Operator& PlanExecutor::start_part(const ScanPart& part) {
  if (!is_helper()) divided_scans_ = list_divided_scans(*plan_->root.plan);
  part_ = &part;
  result_.start_rows();
  return result_.get_root();
}

void PlanExecutor::produce_rows(RowSink& sink, const StepOptions& options, StepResult& result) {
  start_step(options);
  const std::size_t initial_size = runtime_.get_charged_size();
  while ((result.row_count < options.max_row_count || !plan_->can_pause) && result_.read_next()) {
    ++result.row_count;
    if (!plan_->columns || sink.write_row(result_.get_row()) || !can_pause_) continue;
    if (!options.is_repetition && !result_.is_finished()) {
      const std::size_t size = runtime_.get_charged_size();
      result.state =
          pause_execution(options, result.row_count, size - std::min(size, initial_size));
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
  const ReplayPosition replay = options.state != nullptr ? options.state->replay : ReplayPosition();
  runtime_.get_spill_policy().set_work_size(replay.work_size);
  runtime_.get_spill_policy().set_replaying(replay.row_count > 0);
  if (options.state != nullptr && options.state->has_started()) {
    OperatorState state(runtime_, options.pause.storage, pause_history_, *options.state);
    serialize_state(state);
  } else {
    if (!options.is_repetition) evaluator_.test_condition(plan_->operand_check);
    result_.start_rows();
  }
  if (replay.row_count > 0) replay_rows(replay);
}

void PlanExecutor::replay_rows(const ReplayPosition& position) {
  std::uint64_t row_count = 0;
  while (row_count < position.row_count && result_.read_next()) ++row_count;
  runtime_.get_spill_policy().set_replaying(false);
  if (row_count == position.row_count && runtime_.get_spill_policy().is_reproducible() &&
      compute_row_checksum(result_.get_row()) == position.last_row_checksum)
    return;
  throw SqlException({.sqlstate = sqlstate::kSerializationFailure,
                      .message = "could not continue a query that used temporary files",
                      .detail = "This node computed its rows in another order.",
                      .hint = "Retry the transaction."});
}

// Without a row limit, the session runs nothing else before the last row.
bool PlanExecutor::can_replay(const PauseOptions& options) {
  return !plan_->effects.uses_shared_state && !plan_->effects.scans_catalog &&
         !plan_->effects.locks_rows && !plan_->effects.calls_routine &&
         !(options.has_row_limit && plan_->read_ahead.depends_on_settings) &&
         unlocked_reads_.is_empty() && runtime_.get_spill_policy().is_reproducible();
}

QueryState PlanExecutor::keep_execution(const QueryState* previous_state, std::uint64_t row_count,
                                        std::uint64_t last_row_checksum) {
  QueryState state = previous_state != nullptr ? *previous_state : QueryState();
  state.replay = {state.replay.row_count + row_count, last_row_checksum,
                  runtime_.get_spill_policy().get_work_size(runtime_.get_context())};
  for (const OperatorPtr& plan_operator : operators_) plan_operator->finish_step();
  has_retained_state_ = true;
  return state;
}

QueryState PlanExecutor::pause_execution(const StepOptions& options, std::uint64_t row_count,
                                         std::size_t new_buffer_size) {
  if (runtime_.has_spilled() && can_replay(options.pause))
    return keep_execution(options.state, row_count, compute_row_checksum(result_.get_row()));
  OperatorState state(runtime_, options.pause.storage, pause_history_);
  // The rows that are read ahead are bounded by the size of the buffers, so those need not spill.
  runtime_.get_spill_policy().set_enabled(runtime_.has_spilled());
  result_.read_ahead(new_buffer_size, options.pause.has_row_limit, state);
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
