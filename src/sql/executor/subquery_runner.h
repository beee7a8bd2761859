#pragma once

#include <absl/functional/function_ref.h>

#include <exception>
#include <optional>
#include <string>

#include "sql/executor/evaluator.h"
#include "sql/executor/operator.h"

namespace holdfast::sql {

// Calls `function` and records its error in `failure`, or throws the recorded error again. An error
// guard (planner/prefilters.h) continues after an error, and must not then read a partial result.
template <typename Function>
void call_unless_failed(std::exception_ptr& failure, const Function& function) {
  if (failure) std::rethrow_exception(failure);
  try {
    function();
  } catch (const SqlException&) {
    failure = std::current_exception();
    throw;
  }
}

// Computes the result of one subquery. An uncorrelated one runs once in each execution.
class SubqueryRunner {
 public:
  SubqueryRunner(const SubqueryPlan& plan, Operator& input, Evaluator& evaluator);

  // An evaluation calls these in order, and fill_buffer() only if needs_buffer().
  void assign_operands(const ExpressionList& operands);
  [[nodiscard]] bool needs_buffer() const {
    return !plan_.is_correlated && !cached_result_ && !is_buffered_;
  }
  void fill_buffer();
  Value compute_result();
  // Called at the end of an execution. May suspend.
  void clear_results();

  // A paused query keeps the result of an uncorrelated subquery. Each pause stores a small one
  // again. A large one is computed again if it is repeatable, and otherwise stored once.
  [[nodiscard]] bool has_result() const { return cached_result_ || is_buffered_; }
  [[nodiscard]] bool is_result_large() const;
  // Passes the encoded result in parts.
  void encode_result(absl::FunctionRef<void(std::string_view)> write_part) const;
  // Takes the concatenation of the next parts.
  void restore_result(std::string_view encoded_result);

 private:
  Value run_without_operands();
  Value collect_array();
  Value test_streamed_rows();
  void buffer_rows();
  void buffer_current_row();
  Value test_hashed_rows();
  Value test_buffered_rows(const RowBuffer& rows);

  const SubqueryPlan& plan_;
  Operator& input_;
  Evaluator& evaluator_;
  StatementRuntime& runtime_;
  std::exception_ptr failure_;  // Of an uncorrelated subquery.
  std::optional<Value> cached_result_;
  // For an uncorrelated kAny.
  bool is_buffered_ = false;
  std::size_t buffered_size_ = 0;
  RowBuffer rows_;            // Without duplicates if the test is hashable.
  RowBuffer rows_with_null_;  // Only if the test is hashable.
  KeyTable keys_;
  std::string scratch_;
};

}  // namespace holdfast::sql
