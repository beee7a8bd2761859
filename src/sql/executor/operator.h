#pragma once

// The run-time counterparts of plan nodes. planner/plan.h states what each one does.

#include <functional>
#include <memory>

#include "common/encoding.h"
#include "sql/planner/plan.h"

namespace holdfast::sql {

class PlanExecutor;

// What the operators save when a query pauses. See planner/deferred_locks.h.
struct PausedState {
  std::string bytes;
  // They run in this order once the pause is certain, and may overwrite any slot.
  std::vector<std::function<void()>> spool_writes;
  bool has_large_subquery_result = false;  // Each later execution might compute it again.
  bool must_spool_input = false;           // From a LockRowsNode to the SpoolNode below it.

  void write_spools() const {
    for (const std::function<void()>& write_spool : spool_writes) write_spool();
  }
};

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
  // Releases the operator's own scanners and buffers at the end of an execution.
  virtual void finish_execution() {}
  // Appends the table rows that were locked for the current row, unless an operator has buffered
  // the row since. See locked_rows.h.
  virtual void append_locked_rows(std::string& /*locked_rows*/) const {}

  // Appends what resume_rows() needs besides the slots, which it leaves unchanged. Returns false if
  // the query cannot pause, and then the iteration continues. Precondition: there is a current row.
  virtual bool save_state(PausedState& /*state*/) { return false; }
  // Stores a buffer that a later start_rows() would reuse. A pause calls this last, for every
  // operator.
  virtual void store_reusable_buffer() {}
  // Returns whether the state is large and no input row is left, so that a pause should rather
  // store the remaining rows.
  [[nodiscard]] virtual bool is_state_large() const { return false; }
  // Returns whether the current row is known to be the last one.
  [[nodiscard]] virtual bool is_finished() const { return false; }
  // Replaces start_rows() in a later execution, after the slots are restored.
  virtual void resume_rows(Decoder& /*state*/) {}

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
OperatorPtr make_operator(const GenerateNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const FilterNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const ProjectNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const LimitNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const AppendNode& node, PlanExecutor& executor);
// buffering_operators.cpp
OperatorPtr make_operator(const VirtualScanNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const SortNode& node, PlanExecutor& executor);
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
// spool_operator.cpp
OperatorPtr make_operator(const SpoolNode& node, PlanExecutor& executor);
// write_operators.cpp
OperatorPtr make_operator(const InsertNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const UpdateNode& node, PlanExecutor& executor);
OperatorPtr make_operator(const DeleteNode& node, PlanExecutor& executor);

}  // namespace holdfast::sql
