#pragma once

// The run-time counterparts of plan nodes. planner/plan.h states what each one does.

#include <memory>

#include "sql/binder/expression_analysis.h"
#include "sql/executor/operator_state.h"
#include "sql/planner/plan.h"

namespace holdfast::sql {

class PlanExecutor;
class BatchSource;
using BatchSourcePtr = std::unique_ptr<BatchSource>;

// An iterator that leaves each row in the executor's slots. It is built once and then serves many
// executions. Every function may suspend. After an exception, only start_rows() or
// finish_execution() may follow.
class Operator {
 public:
  virtual ~Operator() = default;

  // Starts or restarts the iteration.
  virtual void start_rows() = 0;
  // Returns false at the end, and is then not called again before start_rows().
  virtual bool read_next() = 0;
  // Like read_next(), but the slots need not receive the row.
  virtual bool skip_row() { return read_next(); }
  // May follow start_rows(), if all rows will be read without a pause and have no side effects.
  // Unless the result is null, it replaces read_next(). See batch_source.h.
  virtual BatchSourcePtr try_open_batches(const SlotSet& slots);
  // Releases the operator's own scanners and buffers at the end of an execution.
  virtual void finish_execution() {}
  // Returns whether the current row is known to be the last one.
  [[nodiscard]] virtual bool is_finished() const { return false; }

  // A pause calls these three in order. None of them advances an input or changes a slot, and the
  // iteration can continue afterwards. To load a state, an executor whose last execution has
  // finished calls the last two in place of start_rows(), and then assigns the slots.

  // Releases whatever refers to the DataAccess of the step. Called for every operator.
  virtual void finish_step() {}
  // Saves or loads what start_rows() would keep. Called for every operator.
  virtual void serialize_reused_state(OperatorState& /*state*/) {}
  // Saves or loads the rest of the iteration, including each input that it will advance without a
  // restart. Precondition: there is a current row.
  virtual void serialize_state(OperatorState& state) = 0;

  // The row whose key is in `key_slot` has been returned in a newer version than its scan has read.
  // That scan must not return it again under its new index key, if it resumes on a later snapshot.
  virtual void exclude_row(Slot /*key_slot*/) {}

  // Hints for prefetching, which an operator may pass to the input that drives it.

  // Each row will start `inner_scan`. Called while the operators are built.
  virtual void add_inner_scan(const ScanNode& /*inner_scan*/) {}
  // At most `row_count` rows will be read after the next start.
  virtual void expect_row_count(std::uint64_t /*row_count*/) {}
};

using OperatorPtr = std::unique_ptr<Operator>;

// scan_operator.cpp
OperatorPtr make_operator(const ScanNode& node, PlanExecutor& executor);
// streaming_operators.cpp
OperatorPtr make_operator(const ValuesNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const FilterNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const ProjectNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const LimitNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const AppendNode& node, PlanExecutor& executor);
// gather_operator.cpp
OperatorPtr make_operator(const GatherNode& node, PlanExecutor& executor);
// merge_append_operator.cpp
OperatorPtr make_merge_operator(const AppendNode& node, PlanExecutor& executor);
// sort_operator.cpp
OperatorPtr make_operator(const SortNode& node, PlanExecutor& executor);
// generate_operator.cpp
OperatorPtr make_operator(const GenerateNode& node, PlanExecutor& executor);
// virtual_scan_operator.cpp
OperatorPtr make_operator(const VirtualScanNode& node, PlanExecutor& executor);
// buffering_operators.cpp
OperatorPtr make_operator(const DistinctNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const SetOperationNode& node, PlanExecutor& executor);
// join_operators.cpp
OperatorPtr make_operator(const NestedLoopNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const HashJoinNode& node, PlanExecutor& executor);
// aggregate_operator.cpp
OperatorPtr make_operator(const AggregateNode& node, PlanExecutor& executor);
// window_operator.cpp
OperatorPtr make_operator(const WindowNode& node, PlanExecutor& executor);
// cte_operators.cpp
OperatorPtr make_operator(const RecursiveUnionNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const CteScanNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const ResetCtesNode& node, PlanExecutor& executor);
// lock_rows_operator.cpp
OperatorPtr make_operator(const LockRowsNode& node, PlanExecutor& executor);
// write_operators.cpp
OperatorPtr make_operator(const InsertNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const UpdateNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const DeleteNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const MergeNode& node, PlanExecutor& executor);

}  // namespace holdfast::sql
