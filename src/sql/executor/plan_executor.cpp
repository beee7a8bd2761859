#include "sql/executor/plan_executor.h"

#include "common/fiber.h"
#include "sql/executor/locked_rows.h"
#include "sql/executor/run_plan.h"

namespace holdfast::sql {

CteBuffer::CteBuffer(const RowSource& source, PlanExecutor& executor)
    : source_(source), executor_(executor), rows_(executor.get_runtime()) {}

bool CteBuffer::advance_source() {
  if (is_finished_) return false;
  check_stack_depth();
  if (input_ == nullptr) input_ = &executor_.build_operator(*source_.plan);
  if (!std::exchange(is_started_, true)) input_->start_rows();
  is_finished_ = !input_->read_next();
  return !is_finished_;
}

std::optional<std::string_view> CteBuffer::read_row(std::size_t index) {
  if (index == rows_.get_row_count()) {
    if (!advance_source()) return std::nullopt;
    row_.clear();
    executor_.get_evaluator().append_stored_values(row_, source_.outputs);
    rows_.append_row(row_);
  }
  return rows_.get_row(index);
}

void CteBuffer::drain_source() {
  while (advance_source()) {
    executor_.get_runtime().check_interrupts();
    // An output may fail or have a side effect.
    for (const ExpressionPtr& output : source_.outputs) {
      executor_.get_evaluator().evaluate_expression(*output);
    }
  }
}

void CteBuffer::clear() {
  is_started_ = false;
  is_finished_ = false;
  rows_.clear();
  trim_scratch_string(row_);
}

PlanExecutor::PlanExecutor(StatementPlanPtr plan, ExecutionContext& context)
    : plan_(std::move(plan)),
      runtime_(context),
      evaluator_(runtime_, plan_->slot_count,
                 plan_->parameter_types.size() + plan_->literal_types.size(), plan_->cache_count,
                 this),
      foreign_keys_(runtime_),
      subqueries_(plan_->subqueries.size()) {
  ctes_.reserve(plan_->ctes.size());
  work_tables_.reserve(plan_->ctes.size());
  for (const CtePlan& cte : plan_->ctes) {
    ctes_.emplace_back(cte.source, *this);
    work_tables_.emplace_back(runtime_);
  }
  const ExpressionList& outputs = plan_->root.outputs;
  bool are_consecutive_slots = !outputs.empty();
  for (const ExpressionPtr& output : outputs) {
    are_consecutive_slots &= output->kind == ExpressionKind::kSlot &&
                             output->index == outputs.front()->index + output_leaves_.size();
    output_leaves_.push_back(evaluator_.find_leaf_value(*output));
  }
  if (!are_consecutive_slots) output_values_.resize(outputs.size());
  output_row_ = {are_consecutive_slots ? output_leaves_.front() : output_values_.data(),
                 outputs.size()};
  root_ = &build_operator(*plan_->root.plan);
}

PlanExecutor::~PlanExecutor() = default;

Operator& PlanExecutor::build_operator(const PlanNode& node) {
  check_stack_depth();
  OperatorPtr result = std::visit(
      [this](const auto& operation) { return make_operator(operation, *this); }, node.operation);
  if (const auto* lock = std::get_if<LockRowsNode>(&node.operation);
      lock != nullptr && lock == plan_->deferrable_lock) {
    deferrable_lock_ = result.get();
  }
  return *operators_.emplace_back(std::move(result));
}

std::uint64_t PlanExecutor::execute_plan(ExecutionContext& context, RowSink& sink,
                                         std::optional<ResumePosition>* position) {
  runtime_.set_context(context, /*is_repetition=*/false);
  return run_execution(sink, position);
}

void PlanExecutor::repeat_plan(ExecutionContext& context, RowSink& sink,
                               std::optional<ResumePosition> position) {
  runtime_.set_context(context, /*is_repetition=*/true);
  run_execution(sink, &position);
}

std::uint64_t PlanExecutor::run_execution(RowSink& sink, std::optional<ResumePosition>* position) {
  std::uint64_t row_count = 0;
  std::exception_ptr failure;
  try {
    row_count = produce_rows(sink, position);
  } catch (const SqlException&) {
    failure = std::current_exception();
  }
  // After an error too, because the destructor would free large buffers in one long step.
  release_buffers();
  if (failure) std::rethrow_exception(failure);
  foreign_keys_.finish_statement();
  runtime_.release_all_memory();
  return row_count;
}

bool PlanExecutor::prepare_pause(RowSink& sink, std::optional<ResumePosition>* position) {
  is_resuming_ = position != nullptr && position->has_value();
  if (is_resuming_) position_ = *std::exchange(*position, std::nullopt);
  deferring_sink_ = nullptr;
  if (position == nullptr) return false;
  if (plan_->deferrable_lock == nullptr) return plan_->resumable_scan != nullptr;

  const LockRowsNode& lock = *plan_->deferrable_lock;
  deferring_sink_ = dynamic_cast<DeferringRowSink*>(&sink);
  if (is_resuming_ &&
      (deferring_sink_ == nullptr || position_.candidate_slots != lock.kept_slots)) {
    throw_sql_error(sqlstate::kObjectNotInPrerequisiteState,
                    "the query can no longer be resumed from its position");
  }
  return is_resuming_ || (deferring_sink_ != nullptr && deferring_sink_->has_row_limit());
}

PlanExecutor::Pause PlanExecutor::pause_execution() {
  position_.tree_id = *find_resumed_tree(*plan_);
  if (plan_->resumable_scan != nullptr) {
    position_.last_key = current_key_;
    return Pause::kPaused;
  }
  if (position_.remaining_row_count == 0) return Pause::kFinished;
  if (is_resuming_) return Pause::kPaused;
  // Under a LIMIT, the input may be far larger than what the query would ever read. If so, the
  // query locks its remaining rows now.
  constexpr std::size_t kMaxLimitedCandidateSize = std::size_t{1} << 20;
  position_.candidate_slots = plan_->deferrable_lock->kept_slots;
  return deferrable_lock_->store_candidates(
             *deferring_sink_,
             position_.remaining_row_count ? std::optional(kMaxLimitedCandidateSize) : std::nullopt)
             ? Pause::kPaused
             : Pause::kImpossible;
}

std::uint64_t PlanExecutor::produce_rows(RowSink& sink, std::optional<ResumePosition>* position) {
  bool can_pause = prepare_pause(sink, position);
  std::uint64_t row_count = 0;
  root_->start_rows();
  while (root_->read_next()) {
    ++row_count;
    if (!plan_->columns) continue;
    evaluate_output_row();
    if (!can_pause) {
      write_or_buffer_row(sink);
    } else if (!sink.write_row(output_row_)) {
      const Pause pause = pause_execution();
      if (pause == Pause::kPaused) *position = position_;
      if (pause != Pause::kImpossible) break;
      can_pause = false;
    }
  }
  if (is_limit_reached_.has_value()) write_limited_rows(sink);
  // A CTE reads only earlier ones, so in reverse order the discarded rows have no reader left.
  for (std::size_t index = ctes_.size(); index-- > 0;) {
    if (plan_->ctes[index].is_data_modifying) ctes_[index].drain_source();
  }
  return row_count;
}

void PlanExecutor::write_or_buffer_row(RowSink& sink) {
  locked_rows_.clear();
  root_->append_locked_rows(locked_rows_);
  if (!is_limit_reached_.has_value()) return write_row_with_locks(sink, output_row_);
  std::string row;
  for (const Value& value : output_row_) append_stored_value(row, value);
  limited_rows_.append_row(row.append(locked_rows_));
}

void PlanExecutor::write_row_with_locks(RowSink& sink, std::span<const Value> row) {
  auto* deferring_sink = locked_rows_.empty() ? nullptr : dynamic_cast<DeferringRowSink*>(&sink);
  if (deferring_sink != nullptr) deferring_sink->set_locked_rows(locked_rows_);
  sink.write_row(row);
}

void PlanExecutor::write_limited_rows(RowSink& sink) {
  std::vector<Value> values(output_row_.size());
  for (std::size_t index = 0; index < limited_rows_.get_row_count(); ++index) {
    runtime_.check_interrupts();
    std::string_view row = limited_rows_.get_row(index);
    for (Value& value : values) read_stored_value(row, value);
    locked_rows_ = row;
    if (is_limit_reached_ == true) forbid_row_omission(locked_rows_);
    write_row_with_locks(sink, values);
  }
}

inline void PlanExecutor::evaluate_output_row() {
  const std::span<Value> row = output_values_;
  const Value* const* leaves = output_leaves_.data();
  for (std::size_t index = 0; index < row.size(); ++index) {
    if (leaves[index] != nullptr) {
      row[index] = *leaves[index];
    } else {
      evaluator_.assign_value(row[index], *plan_->root.outputs[index]);
    }
  }
}

void PlanExecutor::release_buffers() {
  for (const OperatorPtr& plan_operator : operators_) plan_operator->finish_execution();
  for (const std::unique_ptr<SubqueryRunner>& subquery : subqueries_) {
    if (subquery) subquery->clear_results();
  }
  for (CteBuffer& cte : ctes_) cte.clear();
  for (RowBuffer& work_table : work_tables_) work_table.clear();
  if (std::exchange(is_limit_reached_, std::nullopt).has_value()) limited_rows_.clear();
  for (Value& value : output_values_) value.assign_null();
  evaluator_.clear_values();
}

Value PlanExecutor::evaluate_subquery(const Expression& expression) {
  std::unique_ptr<SubqueryRunner>& runner = subqueries_[expression.index];
  if (!runner) {
    const SubqueryPlan& subquery = plan_->subqueries[expression.index];
    runner = std::make_unique<SubqueryRunner>(subquery, build_operator(*subquery.source.plan),
                                              evaluator_);
  }
  return runner->compute_result(expression.arguments);
}

std::uint64_t run_plan(const StatementPlanPtr& plan, ExecutionContext& context, RowSink& sink) {
  return PlanExecutor(plan, context).execute_plan(context, sink, nullptr);
}

}  // namespace holdfast::sql
