#pragma once

#include <exception>
#include <span>
#include <vector>

#include "sql/executor/evaluator.h"
#include "sql/executor/operator.h"
#include "sql/executor/row_store.h"

namespace holdfast::sql {

// Evaluates the outputs of a statement for each row of its root operator.
//
// At a pause, the rest of the result may be much smaller than the buffers that compute it, as with
// a large hash table under LIMIT. So the reader first reads ahead, by at most the size of those
// buffers. If the result ends there, the buffers are never mirrored. An error waits for its row.
class ResultReader {
 public:
  ResultReader(const StatementPlan& plan, Operator& root, Evaluator& evaluator);

  [[nodiscard]] Operator& get_root() const { return root_; }
  void start_rows() { root_.start_rows(); }
  // Returns false at the end.
  bool read_next() {
    if (!queue_.is_empty() || is_root_finished_) [[unlikely]]
      return read_queued_row();
    if (!root_.read_next()) return false;
    evaluate_outputs();
    return true;
  }
  [[nodiscard]] std::span<const Value> get_row() const { return row_; }
  // Returns whether the current row is known to be the last one.
  [[nodiscard]] bool is_finished() const;

  // The first step of a pause. `buffer_size` is the memory that the operators would have to mirror.
  // After a spill, it reads all rows.
  void read_ahead(std::size_t buffer_size, bool has_row_limit, OperatorState& state);
  // Returns whether the remaining rows depend on any operator or subquery.
  [[nodiscard]] bool needs_operators() const;
  // Includes the state of the root operator.
  void serialize_state(OperatorState& state);
  void finish_execution();

 private:
  void evaluate_outputs() {
    const std::span<Value> values = output_values_;
    const Value* const* leaves = output_leaves_.data();
    row_ = {are_outputs_consecutive_slots_ ? *leaves : values.data(), values.size()};
    if (are_outputs_consecutive_slots_) return;
    for (std::size_t index = 0; index < values.size(); ++index) {
      if (leaves[index] != nullptr) {
        values[index] = *leaves[index];
      } else {
        evaluator_.assign_value(values[index], *plan_.root.outputs[index]);
      }
    }
  }
  bool read_queued_row();
  // Returns false at the end of the root's rows.
  bool encode_next_row(std::string& row);

  const StatementPlan& plan_;
  Operator& root_;
  Evaluator& evaluator_;
  std::vector<const Value*> output_leaves_;  // Evaluator::find_leaf_value() of each output.
  bool are_outputs_consecutive_slots_;
  std::vector<Value> output_values_;
  std::span<const Value> row_;  // Those slots, or `output_values_`.

  RowQueue queue_;                // The rows that were read ahead.
  bool queue_has_slots_ = false;  // They hold ReadAheadPlan::output_slots instead of the outputs.
  bool is_root_finished_ = false;
  std::exception_ptr failure_;  // Follows the rows of `queue_`.
};

}  // namespace holdfast::sql
