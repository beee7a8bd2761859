#pragma once

#include <optional>
#include <string>

#include "sql/executor/evaluator.h"
#include "sql/executor/operator.h"

namespace holdfast::sql {

// Computes the result of one subquery. An uncorrelated one runs once in each execution.
class SubqueryRunner {
 public:
  SubqueryRunner(const SubqueryPlan& plan, Operator& input, Evaluator& evaluator);

  Value compute_result(const ExpressionList& operands);
  // Called at the end of an execution. May suspend.
  void clear_results();

 private:
  Value run_without_operands();
  Value collect_array();
  Value test_streamed_rows();
  void buffer_rows();
  Value test_hashed_rows();
  Value test_buffered_rows(const RowBuffer& rows);

  const SubqueryPlan& plan_;
  Operator& input_;
  Evaluator& evaluator_;
  StatementRuntime& runtime_;
  std::optional<Value> cached_result_;
  // For an uncorrelated kAny.
  bool is_buffered_ = false;
  RowBuffer rows_;            // Without duplicates if the test is hashable.
  RowBuffer rows_with_null_;  // Only if the test is hashable.
  KeyTable keys_;
  std::string scratch_;
};

}  // namespace holdfast::sql
