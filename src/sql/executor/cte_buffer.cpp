#include "sql/executor/cte_buffer.h"

#include "common/fiber.h"
#include "sql/executor/plan_executor.h"

namespace holdfast::sql {

CteBuffer::CteBuffer(const CtePlan& plan, PlanExecutor& executor)
    : plan_(plan),
      executor_(executor),
      input_(plan.source.plan ? &executor.build_operator(*plan.source.plan) : nullptr),
      rows_(executor.get_runtime(), RowStore::Spilling::kWhenFull) {}

bool CteBuffer::advance_source() {
  if (is_finished_) return false;
  check_stack_depth();
  call_unless_failed(failure_, [&] {
    if (!std::exchange(is_started_, true)) input_->start_rows();
    is_finished_ = !input_->read_next();
  });
  return !is_finished_;
}

std::optional<std::string_view> CteBuffer::read_row(RowStore::Position& position) {
  if (const std::optional<std::string_view> row = rows_.read_row(position)) return row;
  if (!advance_source()) return std::nullopt;
  row_.clear();
  call_unless_failed(failure_, [&] {
    executor_.get_evaluator().append_stored_values(row_, plan_.source.outputs);
  });
  rows_.append_row(row_);
  return rows_.read_row(position);
}

void CteBuffer::drain_source() {
  while (advance_source()) {
    executor_.get_runtime().check_interrupts();
    // An output may fail or have a side effect.
    for (const ExpressionPtr& output : plan_.source.outputs) {
      executor_.get_evaluator().evaluate_expression(*output);
    }
  }
}

void CteBuffer::clear() {
  failure_ = nullptr;
  is_started_ = false;
  is_finished_ = false;
  rows_.clear();
  trim_scratch_string(row_);
}

void CteBuffer::serialize_state(OperatorState& state) {
  state.serialize_fields(is_started_, is_finished_);
  if (!is_started_) return;
  state.serialize_failure(failure_);
  rows_.serialize_rows(state);
  if (!is_finished_ && !failure_) input_->serialize_state(state);
}

}  // namespace holdfast::sql
