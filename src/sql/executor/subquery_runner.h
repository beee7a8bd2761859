#pragma once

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

  Value compute_result(const ExpressionList& operands);
  // Called at the end of an execution. May suspend.
  void clear_results();
  // Saves or loads the result of an uncorrelated subquery. No pause interrupts its computation.
  void serialize_state(OperatorState& state);

 private:
  Value run_without_operands();
  Value collect_array();
  Value test_streamed_rows();
  void buffer_rows();
  void buffer_current_row();
  Value test_hashed_rows();
  Value test_buffered_rows(const RowStore& rows);

  const SubqueryPlan& plan_;
  Operator& input_;
  Evaluator& evaluator_;
  StatementRuntime& runtime_;
  std::exception_ptr failure_;  // Of an uncorrelated subquery.
  std::optional<Value> cached_result_;
  // For an uncorrelated kAny.
  bool is_buffered_ = false;
  RowStore rows_;            // Without duplicates if the test is hashable.
  RowStore rows_with_null_;  // Only if the test is hashable.
  KeyTable keys_;
  std::string scratch_;
};

}  // namespace holdfast::sql
