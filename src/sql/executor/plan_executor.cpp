#include "sql/executor/plan_executor.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>

#include "common/fiber.h"
#include "sql/executor/locked_rows.h"
#include "sql/executor/run_plan.h"
#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
namespace {

constexpr SpoolId kStateSpoolId = 0;

}  // namespace

PlanExecutor::PlanExecutor(StatementPlanPtr plan, ExecutionContext& context)
    : plan_(std::move(plan)),
      runtime_(context),
      evaluator_(runtime_, plan_->slot_count,
                 plan_->parameter_types.size() + plan_->literal_types.size(), plan_->cache_count,
                 this),
      foreign_keys_(runtime_),
      subqueries_(plan_->subqueries.size()),
      has_nested_write_(std::ranges::any_of(plan_->ctes, &CtePlan::is_data_modifying)) {
  ctes_.reserve(plan_->ctes.size());
  work_tables_.reserve(plan_->ctes.size());
  for (std::uint32_t index = 0; index < plan_->ctes.size(); ++index) {
    ctes_.emplace_back(index, *this);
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
  // The ids of spools follow the order in which operators are built.
  for (const std::uint32_t index : plan_->pausable_cte_indexes) ctes_[index].build_source();
}

PlanExecutor::~PlanExecutor() = default;

Operator& PlanExecutor::build_operator(const PlanNode& node) {
  check_stack_depth();
  OperatorPtr result = std::visit(
      [this](const auto& operation) { return make_operator(operation, *this); }, node.operation);
  return *operators_.emplace_back(std::move(result));
}

Operator& PlanExecutor::build_collecting_operator(const PlanNode& node, LockCollector& collector) {
  lock_collector_ = &collector;
  const absl::Cleanup reset_collector = [this] { lock_collector_ = nullptr; };
  return build_operator(node);
}

std::uint64_t PlanExecutor::execute_plan(ExecutionContext& context, RowSink& sink,
                                         std::optional<ResumePosition>* position) {
  runtime_.set_context(context, /*is_repetition=*/false);
  context.is_running_plan = true;
  const absl::Cleanup end_plan = [&] { context.is_running_plan = false; };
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
  if (position == nullptr || !find_resumed_tree(*plan_)) return false;
  DataAccess& access = runtime_.get_access();
  cursor_savepoint_number_ = access.get_savepoint_number();
  access.set_savepoint_number(
      runtime_.get_context().fetch_savepoint_number.value_or(cursor_savepoint_number_));
  if (plan_->resumable_scan != nullptr) return true;

  deferring_sink_ = dynamic_cast<DeferringRowSink*>(&sink);
  buffer_settings_.clear();
  if (is_resuming_ &&
      (deferring_sink_ == nullptr || position_.plan_hash != plan_->pausable_plan_hash)) {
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
  if (root_->is_finished()) return Pause::kFinished;
  // A rollback to the savepoint of this fetch must not unlock a row that a later one returns.
  runtime_.get_access().set_savepoint_number(cursor_savepoint_number_);
  position_.table_statistics = plan_->table_statistics;
  position_.plan_hash = *plan_->pausable_plan_hash;
  return save_operator_state() ? Pause::kPaused : Pause::kImpossible;
}

bool PlanExecutor::save_operator_state() {
  PausedState state;
  for (const std::unique_ptr<SubqueryRunner>& subquery : subqueries_)
    state.has_large_subquery_result |= subquery && subquery->is_result_large();
  if (!root_->save_state(state)) return false;
  const auto pausable_cte_indexes = std::views::reverse(plan_->pausable_cte_indexes);
  if (!std::ranges::all_of(pausable_cte_indexes,
                           [this](std::uint32_t index) { return ctes_[index].can_pause(); }))
    return false;
  for (CteBuffer& cte : ctes_) cte.copy_source_slots();
  std::string slots;
  for (const Value& value : std::span(evaluator_.get_slots(), plan_->slot_count))
    append_stored_value(slots, value);
  state.write_spools();
  std::vector<std::string> cte_states(ctes_.size());
  for (const std::uint32_t index : pausable_cte_indexes)
    cte_states[index] = ctes_[index].save_state();

  // The spools may have run further subqueries.
  const std::string results = save_subquery_results();
  for (const auto& [index, spool_id] : get_hash_table_spool_ids())
    deferring_sink_->keep_whole_spool(spool_id);
  for (const OperatorPtr& plan_operator : operators_) plan_operator->store_reusable_buffer();
  for (std::size_t index = 0; index < ctes_.size(); ++index) {
    if (cte_states[index].empty()) cte_states[index] = ctes_[index].save_complete_rows();
  }
  for (const std::string& part : {buffer_settings_.encode_settings(), encode_value(buffer_spools_),
                                  results, slots, encode_value(cte_states), state.bytes})
    deferring_sink_->append_spooled_row(kStateSpoolId, part);
  return true;
}

std::string PlanExecutor::save_subquery_results() {
  std::map<std::size_t, std::string> small_results;
  auto& spool_ids = buffer_spools_.spool_ids_by_subquery;
  for (const auto& [index, spool_id] : spool_ids) deferring_sink_->keep_whole_spool(spool_id);
  for (std::size_t index = 0; index < subqueries_.size(); ++index) {
    const SubqueryRunner* runner = subqueries_[index].get();
    if (runner == nullptr || !runner->has_result() || spool_ids.contains(index)) continue;
    if (!runner->is_result_large()) {
      runner->encode_result([&](std::string_view part) { small_results[index] += part; });
    } else if (!plan_->subqueries[index].is_repeatable) {
      const SpoolId spool_id = spool_ids[index] = allocate_buffer_spool_id();
      runner->encode_result(
          [&](std::string_view part) { deferring_sink_->append_spooled_row(spool_id, part); });
    }
  }
  return encode_value(small_results);
}

void PlanExecutor::resume_operators() {
  const auto read_part = [this] { return *deferring_sink_->read_spooled_row(kStateSpoolId); };
  buffer_settings_.restore_settings(read_part());
  buffer_spools_ = decode_value<BufferSpools>(read_part());
  for (const auto& [index, result] :
       decode_value<std::map<std::size_t, std::string_view>>(read_part())) {
    get_subquery_runner(index).restore_result(result);
  }
  std::string_view slots = read_part();
  for (Value& value : std::span(evaluator_.get_slots(), plan_->slot_count))
    read_stored_value(slots, value);
  const auto cte_states = decode_value<std::vector<std::string_view>>(read_part());
  for (std::size_t index = 0; index < ctes_.size(); ++index)
    ctes_[index].restore_state(cte_states[index]);
  Decoder state(read_part());
  root_->resume_rows(state);
}

std::uint64_t PlanExecutor::produce_rows(RowSink& sink, std::optional<ResumePosition>* position) {
  bool can_pause = prepare_pause(sink, position);
  std::uint64_t row_count = 0;
  if (!is_resuming_ && !runtime_.is_repetition()) evaluator_.test_condition(plan_->operand_check);
  is_resuming_&& deferring_sink_ != nullptr ? resume_operators() : root_->start_rows();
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
      locked_inputs_.emplace();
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
  // A statement that writes has run to its end before any later one, so it omits no row.
  if (!has_nested_write_) root_->append_locked_rows(locked_rows_);
  if (locked_inputs_ && !locked_inputs_->empty())
    append_locked_inputs(locked_rows_, std::exchange(*locked_inputs_, {}));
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
  if (deferring_sink_ != nullptr) buffer_spools_ = {};
  locked_inputs_.reset();
  for (CteBuffer& cte : ctes_) cte.clear();
  for (RowBuffer& work_table : work_tables_) work_table.clear();
  if (std::exchange(is_limit_reached_, std::nullopt).has_value()) limited_rows_.clear();
  for (Value& value : output_values_) value.assign_null();
  evaluator_.clear_values();
}

SubqueryRunner& PlanExecutor::get_subquery_runner(std::size_t index) {
  std::unique_ptr<SubqueryRunner>& runner = subqueries_[index];
  if (!runner) {
    const SubqueryPlan& subquery = plan_->subqueries[index];
    runner = std::make_unique<SubqueryRunner>(subquery, build_operator(*subquery.source.plan),
                                              evaluator_);
  }
  return *runner;
}

void PlanExecutor::compute_buffer(BufferId buffer_id, absl::FunctionRef<void()> compute) {
  if (deferring_sink_ == nullptr || !(is_resuming_ || deferring_sink_->has_row_limit()))
    return compute();
  buffer_settings_.compute_buffer(buffer_id, runtime_.get_context(), compute);
}

Value PlanExecutor::evaluate_subquery(const Expression& expression) {
  SubqueryRunner& runner = get_subquery_runner(expression.index);
  runner.assign_operands(expression.arguments);
  if (runner.needs_buffer()) {
    const auto& spool_ids = buffer_spools_.spool_ids_by_subquery;
    const auto fill_buffer = [&] {
      const auto entry = spool_ids.find(expression.index);
      if (entry == spool_ids.end()) return runner.fill_buffer();
      while (const auto part = deferring_sink_->read_spooled_row(entry->second))
        runner.restore_result(*part);
    };
    plan_->subqueries[expression.index].is_repeatable
        ? compute_buffer({BufferId::Kind::kSubquery, expression.index}, fill_buffer)
        : fill_buffer();
  }
  return runner.compute_result();
}

std::uint64_t run_plan(const StatementPlanPtr& plan, ExecutionContext& context, RowSink& sink) {
  return PlanExecutor(plan, context).execute_plan(context, sink, nullptr);
}

}  // namespace holdfast::sql
