#include "sql/executor/subquery_runner.h"

#include "sql/types/key_encoding.h"

namespace holdfast::sql {

SubqueryRunner::SubqueryRunner(const SubqueryPlan& plan, Operator& input, Evaluator& evaluator)
    : plan_(plan),
      input_(input),
      evaluator_(evaluator),
      runtime_(evaluator.get_runtime()),
      rows_(runtime_),
      rows_with_null_(runtime_),
      keys_(runtime_) {}

Value SubqueryRunner::compute_result(const ExpressionList& operands) {
  if (plan_.kind != SubqueryKind::kAny) {
    if (plan_.is_correlated) return run_without_operands();
    if (!cached_result_)
      call_unless_failed(failure_, [this] { cached_result_ = run_without_operands(); });
    return *cached_result_;
  }
  evaluator_.assign_slots(plan_.operand_slots, operands);
  if (plan_.is_correlated) return test_streamed_rows();
  if (!is_buffered_) call_unless_failed(failure_, [this] { buffer_rows(); });
  return plan_.is_hashable ? test_hashed_rows() : test_buffered_rows(rows_);
}

void SubqueryRunner::clear_results() {
  failure_ = nullptr;
  cached_result_.reset();
  is_buffered_ = false;
  rows_.clear();
  rows_with_null_.clear();
  keys_.clear();
  trim_scratch_string(scratch_);
}

Value SubqueryRunner::run_without_operands() {
  input_.start_rows();
  if (plan_.kind == SubqueryKind::kArray) return collect_array();
  const bool has_row = input_.read_next();
  if (plan_.kind == SubqueryKind::kExists) return Value::from_bool(has_row);
  if (!has_row) return {};
  Value result = evaluator_.evaluate_expression(*plan_.source.outputs[0]);
  if (input_.read_next()) {
    throw_sql_error(sqlstate::kCardinalityViolation,
                    "more than one row returned by a subquery used as an expression");
  }
  return result;
}

Value SubqueryRunner::collect_array() {
  std::vector<Value> elements;
  std::size_t size = 0;
  while (input_.read_next()) {
    elements.push_back(evaluator_.evaluate_expression(*plan_.source.outputs[0]));
    size += sizeof(Value) + elements.back().get_heap_size();
    check_value_size(size);
  }
  return Value::from_array(std::move(elements));
}

Value SubqueryRunner::test_streamed_rows() {
  Value result = Value::from_bool(false);
  input_.start_rows();
  while (!result.is_true() && input_.read_next()) {
    evaluator_.assign_slots(plan_.row_slots, plan_.source.outputs);
    Value row_result = evaluator_.evaluate_expression(*plan_.test);
    if (row_result.is_null() || row_result.get_bool()) result = std::move(row_result);
  }
  return result;
}

void SubqueryRunner::buffer_rows() {
  input_.start_rows();
  while (input_.read_next()) {
    evaluator_.assign_slots(plan_.row_slots, plan_.source.outputs);
    buffer_current_row();
  }
  is_buffered_ = true;
}

void SubqueryRunner::buffer_current_row() {
  const Value* slots = evaluator_.get_slots();
  bool has_null = false;
  if (plan_.is_hashable) {
    scratch_.clear();
    for (std::size_t index = 0; index < plan_.row_slots.size(); ++index) {
      const Value& value = slots[plan_.row_slots[index]];
      has_null |= value.is_null();
      evaluator_.append_key(scratch_, plan_.source.outputs[index]->type_id, value);
    }
    if (!keys_.insert_key(scratch_).is_new) return;
  }
  scratch_.clear();
  append_slots(scratch_, slots, plan_.row_slots);
  rows_.append_row(scratch_);
  if (has_null) rows_with_null_.append_row(scratch_);
}

void SubqueryRunner::serialize_state(OperatorState& state) {
  state.serialize_failure(failure_);
  state.serialize_fields(cached_result_, is_buffered_);
  if (!is_buffered_) return;
  rows_.serialize_rows(state);
  rows_with_null_.serialize_rows(state);
  keys_.serialize_keys(state);
}

Value SubqueryRunner::test_hashed_rows() {
  scratch_.clear();
  for (std::size_t index = 0; index < plan_.operand_slots.size(); ++index) {
    const Value& operand = evaluator_.get_slots()[plan_.operand_slots[index]];
    if (operand.is_null()) return test_buffered_rows(rows_);
    evaluator_.append_key(scratch_, plan_.source.outputs[index]->type_id, operand);
  }
  if (keys_.find_key(scratch_)) return Value::from_bool(true);
  return test_buffered_rows(rows_with_null_);
}

Value SubqueryRunner::test_buffered_rows(const RowStore& rows) {
  Value result = Value::from_bool(false);
  for (RowStore::Position position; const auto row = rows.read_row(position);) {
    runtime_.check_interrupts();
    restore_slots(*row, evaluator_.get_slots(), plan_.row_slots);
    Value row_result = evaluator_.evaluate_expression(*plan_.test);
    // A hashable test gets here only when no row can be equal, so the first NULL decides.
    if (row_result.is_true() || (row_result.is_null() && plan_.is_hashable)) return row_result;
    if (row_result.is_null()) result = Value();
  }
  return result;
}

}  // namespace holdfast::sql
