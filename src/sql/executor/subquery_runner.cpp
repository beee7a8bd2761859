#include "sql/executor/subquery_runner.h"

#include "sql/types/key_encoding.h"
#include "sql/types/storage_encoding.h"

namespace holdfast::sql {

SubqueryRunner::SubqueryRunner(const SubqueryPlan& plan, Operator& input, Evaluator& evaluator)
    : plan_(plan),
      input_(input),
      evaluator_(evaluator),
      runtime_(evaluator.get_runtime()),
      rows_(runtime_),
      rows_with_null_(runtime_),
      keys_(runtime_) {}

void SubqueryRunner::assign_operands(const ExpressionList& operands) {
  if (plan_.kind == SubqueryKind::kAny) evaluator_.assign_slots(plan_.operand_slots, operands);
}

void SubqueryRunner::fill_buffer() {
  call_unless_failed(failure_, [this] {
    if (plan_.kind == SubqueryKind::kAny) return buffer_rows();
    cached_result_ = run_without_operands();
  });
}

Value SubqueryRunner::compute_result() {
  if (plan_.kind != SubqueryKind::kAny)
    return plan_.is_correlated ? run_without_operands() : *cached_result_;
  if (plan_.is_correlated) return test_streamed_rows();
  return plan_.is_hashable ? test_hashed_rows() : test_buffered_rows(rows_);
}

void SubqueryRunner::clear_results() {
  failure_ = nullptr;
  cached_result_.reset();
  is_buffered_ = false;
  buffered_size_ = 0;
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
  buffered_size_ += scratch_.size();
  if (has_null) rows_with_null_.append_row(scratch_);
}

bool SubqueryRunner::is_result_large() const {
  return buffered_size_ + (cached_result_ ? cached_result_->get_heap_size() : 0) >
         kMaxSavedResultSize;
}

void SubqueryRunner::encode_result(absl::FunctionRef<void(std::string_view)> write_part) const {
  std::string value;
  if (cached_result_) append_stored_value(value, *cached_result_);
  write_part(value);
  for (std::size_t index = 0; index < rows_.get_row_count(); ++index) {
    runtime_.check_interrupts();
    write_part(rows_.get_row(index));
  }
}

void SubqueryRunner::restore_result(std::string_view encoded_result) {
  is_buffered_ = plan_.kind == SubqueryKind::kAny;
  if (!is_buffered_) return read_stored_value(encoded_result, cached_result_.emplace());
  while (!encoded_result.empty()) {
    runtime_.check_interrupts();
    for (const Slot slot : plan_.row_slots)
      read_stored_value(encoded_result, evaluator_.get_slots()[slot]);
    buffer_current_row();
  }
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

Value SubqueryRunner::test_buffered_rows(const RowBuffer& rows) {
  Value result = Value::from_bool(false);
  for (std::size_t index = 0; index < rows.get_row_count(); ++index) {
    runtime_.check_interrupts();
    restore_slots(rows.get_row(index), evaluator_.get_slots(), plan_.row_slots);
    Value row_result = evaluator_.evaluate_expression(*plan_.test);
    // A hashable test gets here only when no row can be equal, so the first NULL decides.
    if (row_result.is_true() || (row_result.is_null() && plan_.is_hashable)) return row_result;
    if (row_result.is_null()) result = Value();
  }
  return result;
}

}  // namespace holdfast::sql
