#pragma once

#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/buffer_settings.h"
#include "sql/executor/cte_buffer.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/foreign_key_enforcer.h"
#include "sql/executor/locked_rows.h"
#include "sql/executor/operator.h"
#include "sql/executor/subquery_runner.h"

namespace holdfast::sql {

class LockCollector;

// Where a resumable query paused. Sessions mirror its encoding.
struct ResumePosition {
  TreeId tree_id{};
  std::string last_key;                              // Of the last entry that produced a row.
  std::optional<std::uint64_t> remaining_row_count;  // Under LIMIT.
  std::string key_values;                            // See KeyRangeIterator::start_ranges().
  // With kSavedOperatorState, those of the plan. The state itself is in a spool.
  std::vector<TableStatistics> table_statistics;
  std::uint64_t plan_hash = 0;
};

// The operators, slots and buffers that run one plan. It runs one execution at a time, and can be
// reused after each one that did not throw.
class PlanExecutor final : private SubqueryEvaluator {
 public:
  PlanExecutor(StatementPlanPtr plan, ExecutionContext& context);
  ~PlanExecutor() override;

  // The caller assigns all of them before each execution.
  [[nodiscard]] std::span<Value> get_parameters() { return evaluator_.get_parameters(); }

  // Writes the rows to `sink` if the plan has result columns, and returns the row count. Does not
  // call RowSink::start_result. The caller holds the table locks.
  //
  // `position` is null if the execution must not pause. Otherwise it holds the position to resume
  // from, if any, and receives the position of a pause, if there is one.
  std::uint64_t execute_plan(ExecutionContext& context, RowSink& sink,
                             std::optional<ResumePosition>* position);
  // Produces the rows of an earlier execution of a repeatable plan again. That execution holds the
  // locks and has passed the memory limits, so this one takes no lock and checks no limit.
  void repeat_plan(ExecutionContext& context, RowSink& sink,
                   std::optional<ResumePosition> position);

  // The rest serves operators.

  // The executor owns the result.
  Operator& build_operator(const PlanNode& node);
  // Builds the first pass of `collector`. Its scans find that in get_lock_collector().
  Operator& build_collecting_operator(const PlanNode& node, LockCollector& collector);
  [[nodiscard]] LockCollector* get_lock_collector() const { return lock_collector_; }

  [[nodiscard]] const StatementPlan& get_plan() const { return *plan_; }
  [[nodiscard]] StatementRuntime& get_runtime() { return runtime_; }
  [[nodiscard]] Evaluator& get_evaluator() { return evaluator_; }
  [[nodiscard]] ForeignKeyEnforcer& get_foreign_keys() { return foreign_keys_; }
  [[nodiscard]] CteBuffer& get_cte(std::uint32_t index) { return ctes_[index]; }
  [[nodiscard]] RowBuffer& get_work_table(std::uint32_t index) { return work_tables_[index]; }

  // The scan and the LIMIT of a resumable plan read this when they start, if is_resuming(). The
  // LIMIT keeps it up to date.
  [[nodiscard]] ResumePosition& get_position() { return position_; }
  // The key of the resumable scan's row. It must stay valid until that scan is advanced.
  void set_current_key(std::string_view key) { current_key_ = key; }
  [[nodiscard]] bool is_resuming() const { return is_resuming_; }
  // For the constructor of an operator that may store rows at a pause.
  // Returns the first of `count` consecutive ids.
  SpoolId allocate_spool_id(SpoolId count = 1) {
    return std::exchange(last_spool_id_, last_spool_id_ + count) + 1;
  }
  // For rows that a pause stores once, for all later executions.
  SpoolId allocate_buffer_spool_id() { return --buffer_spools_.last_spool_id; }
  // By HashJoinNode::hash_table_index. Each pause keeps these spools.
  [[nodiscard]] std::map<std::size_t, SpoolId>& get_hash_table_spool_ids() {
    return buffer_spools_.spool_ids_by_hash_table;
  }
  // Precondition: the execution pauses, or has resumed, by the state of its operators.
  [[nodiscard]] DeferringRowSink& get_spools() const { return *deferring_sink_; }
  // Calls `compute`, which adds rows to a buffer that a later execution may compute again.
  void compute_buffer(BufferId buffer_id, absl::FunctionRef<void()> compute);
  [[nodiscard]] BufferSettings& get_buffer_settings() { return buffer_settings_; }
  // An operator calls this when it has locked its current row.
  void report_locks(const Operator& locking_operator) {
    if (locked_inputs_) locking_operator.append_locked_rows(*locked_inputs_);
  }
  // A LIMIT calls this from append_locked_rows(), if it counts locked rows.
  void report_limit(bool is_reached) {
    is_limit_reached_ = is_reached || is_limit_reached_ == true;
  }

 private:
  Value evaluate_subquery(const Expression& expression) override;
  SubqueryRunner& get_subquery_runner(std::size_t index);
  std::uint64_t run_execution(RowSink& sink, std::optional<ResumePosition>* position);
  std::uint64_t produce_rows(RowSink& sink, std::optional<ResumePosition>* position);
  enum class Pause : std::uint8_t { kPaused, kFinished, kImpossible };

  // The spools that outlast several pauses. Their ids descend, and those of operators ascend.
  struct BufferSpools {
    SpoolId last_spool_id = std::numeric_limits<SpoolId>::max();
    std::map<std::size_t, SpoolId> spool_ids_by_subquery;  // For large, unrepeatable results.
    std::map<std::size_t, SpoolId> spool_ids_by_hash_table;
  };

  // Returns whether the execution stops when `sink` is full.
  bool prepare_pause(RowSink& sink, std::optional<ResumePosition>* position);
  Pause pause_execution();
  bool save_operator_state();
  std::string save_subquery_results();
  void resume_operators();
  void evaluate_output_row();
  void write_or_buffer_row(RowSink& sink);
  void write_row_with_locks(RowSink& sink, std::span<const Value> row);
  void write_limited_rows(RowSink& sink);
  void release_buffers();

  StatementPlanPtr plan_;
  StatementRuntime runtime_;
  Evaluator evaluator_;
  ForeignKeyEnforcer foreign_keys_;
  std::vector<CteBuffer> ctes_;
  std::vector<RowBuffer> work_tables_;
  std::vector<std::unique_ptr<SubqueryRunner>> subqueries_;  // Each is built at its first use.
  const bool has_nested_write_;
  ResumePosition position_;
  std::string_view current_key_;
  bool is_resuming_ = false;
  // The outputs themselves if they are consecutive slots, and otherwise `output_values_`.
  std::span<const Value> output_row_;
  std::vector<Value> output_values_;
  std::string locked_rows_;                   // Of `output_row_`.
  std::optional<std::string> locked_inputs_;  // Likewise. Present once a pause has failed.
  std::vector<const Value*> output_leaves_;   // Evaluator::find_leaf_value() of each output.
  // Locked rows under a LIMIT wait here until it is known whether the limit is reached.
  RowBuffer limited_rows_{runtime_};
  std::optional<bool> is_limit_reached_;
  std::vector<OperatorPtr> operators_;
  Operator* root_ = nullptr;
  LockCollector* lock_collector_ = nullptr;
  SpoolId last_spool_id_ = 0;
  BufferSpools buffer_spools_;
  BufferSettings buffer_settings_;              // Empty without `deferring_sink_`.
  DeferringRowSink* deferring_sink_ = nullptr;  // Set if the operators may save their state.
  SavepointNumber cursor_savepoint_number_{};   // Of the locks that precede their row's fetch.
};

// The base of operators: their node, and shortcuts to the parts of the executor.
template <typename Node>
class NodeOperator : public Operator {
 protected:
  NodeOperator(const Node& node, PlanExecutor& executor)
      : node_(node),
        executor_(executor),
        runtime_(executor.get_runtime()),
        evaluator_(executor.get_evaluator()),
        slots_(evaluator_.get_slots()) {}

  void set_slots_to_null(std::span<const Slot> slots) {
    for (const Slot slot : slots) slots_[slot] = Value();
  }
  void append_slot_keys(std::string& output, std::span<const TypedSlot> keys) const {
    for (const TypedSlot& key : keys) evaluator_.append_key(output, key.type_id, slots_[key.slot]);
  }

  const Node& node_;
  PlanExecutor& executor_;
  StatementRuntime& runtime_;
  Evaluator& evaluator_;
  Value* const slots_;
};

}  // namespace holdfast::sql
