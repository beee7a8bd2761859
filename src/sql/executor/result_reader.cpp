#include "sql/executor/result_reader.h"

#include <algorithm>
#include <limits>
#include <string>

#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
namespace {

// Mirroring smaller buffers is cheaper than computing rows that may never be fetched.
constexpr std::size_t kMinBufferSizeForReadAhead = std::size_t{64} << 10;

}  // namespace

ResultReader::ResultReader(const StatementPlan& plan, Operator& root, Evaluator& evaluator)
    : plan_(plan),
      root_(root),
      evaluator_(evaluator),
      are_outputs_consecutive_slots_(!plan.root.outputs.empty()),
      output_values_(plan.root.outputs.size()),
      queue_(evaluator.get_runtime()) {
  const ExpressionList& outputs = plan.root.outputs;
  for (const ExpressionPtr& output : outputs) {
    are_outputs_consecutive_slots_ &=
        output->kind == ExpressionKind::kSlot &&
        output->index == outputs.front()->index + output_leaves_.size();
    output_leaves_.push_back(evaluator.find_leaf_value(*output));
  }
}

bool ResultReader::is_finished() const {
  return queue_.is_empty() && !failure_ && (is_root_finished_ || root_.is_finished());
}

bool ResultReader::read_queued_row() {
  if (queue_.is_empty()) {
    if (failure_) std::rethrow_exception(failure_);
    return false;
  }
  evaluator_.get_runtime().check_interrupts();
  std::string_view row = queue_.pop_row();
  if (queue_has_slots_) {
    // The last row of the queue leaves the slots as the root has left them.
    restore_slots(row, evaluator_.get_slots(), plan_.read_ahead.output_slots);
    evaluate_outputs();
  } else {
    for (Value& value : output_values_) read_stored_value(row, value);
    row_ = output_values_;
  }
  return true;
}

void ResultReader::read_ahead(std::size_t buffer_size, bool has_row_limit, OperatorState& state) {
  const ReadAheadPlan& plan = plan_.read_ahead;
  const bool reads_all_rows = has_row_limit && plan.reads_all_rows;
  if (evaluator_.get_runtime().has_spilled()) buffer_size = std::numeric_limits<std::size_t>::max();
  if (plan_.is_single_scan || !queue_.is_empty() || is_root_finished_ ||
      (has_row_limit && plan.has_root_side_effects) ||
      (!reads_all_rows && buffer_size < kMinBufferSizeForReadAhead)) {
    return;
  }
  queue_.clear();
  queue_has_slots_ = has_row_limit && plan.has_output_side_effects;
  std::string row;
  for (std::size_t size = 0; reads_all_rows || size < buffer_size; size += 1 + row.size()) {
    is_root_finished_ = !encode_next_row(row);
    if (is_root_finished_) break;
    queue_.push_row(row, state);
  }
  if (reads_all_rows && failure_) std::rethrow_exception(failure_);
}

bool ResultReader::encode_next_row(std::string& row) try {
  if (!root_.read_next()) return false;
  row.clear();
  if (queue_has_slots_) {
    append_slots(row, evaluator_.get_slots(), plan_.read_ahead.output_slots);
  } else {
    evaluate_outputs();
    for (const Value& value : row_) append_stored_value(row, value);
  }
  return true;
} catch (const SqlException& exception) {
  if (!is_data_error(exception)) throw;
  failure_ = std::current_exception();
  return false;
}

bool ResultReader::needs_operators() const {
  return !is_root_finished_ ||
         (queue_has_slots_ && std::ranges::any_of(plan_.root.outputs, &Expression::has_subquery));
}

void ResultReader::serialize_state(OperatorState& state) {
  state.serialize_fields(queue_has_slots_, is_root_finished_);
  queue_.serialize_rows(state);
  is_root_finished_ ? state.serialize_failure(failure_) : root_.serialize_state(state);
}

void ResultReader::finish_execution() {
  for (Value& value : output_values_) value.assign_null();
  is_root_finished_ = false;
  failure_ = nullptr;
  queue_.clear();
}

}  // namespace holdfast::sql
