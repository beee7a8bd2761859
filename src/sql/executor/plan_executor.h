#pragma once

#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/cte_buffer.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/foreign_key_enforcer.h"
#include "sql/executor/operator.h"
#include "sql/executor/result_reader.h"
#include "sql/executor/subquery_runner.h"
#include "sql/executor/unlocked_reads.h"
#include "sql/planner/parallel_plans.h"

namespace holdfast::sql {

class LockCollector;

struct StepOptions {
  const QueryState* state = nullptr;  // To continue from. Null is like one that has not started.
  PauseOptions pause;
  // The step produces the rows of an earlier one again, for a repeatable plan. That step holds the
  // locks and has passed the memory limits, so this one takes no lock and checks no limit.
  bool is_repetition = false;
  std::uint64_t max_row_count = UINT64_MAX;  // A query that writes no rows ends after as many.
};

// What a helper reads at a time.
struct ScanPart {
  std::size_t scan_index = 0;  // In list_divided_scans().
  KeyRange range;
  std::optional<std::vector<std::string>> row_keys;  // From an index search. They replace `range`.
};

// Tells the rows that a statement's own operators have written from those that its routines have.
struct WrittenRows {
  bool has_writing_routine = false;  // Otherwise `keys` stays empty.
  std::set<std::pair<TreeId, std::string>> keys;
};

// The operators, slots and buffers that run one plan. It runs one execution at a time, and can be
// reused after each one that did not throw.
class PlanExecutor final : private SubqueryEvaluator {
 public:
  struct StepResult {
    std::uint64_t row_count = 0;
    std::optional<QueryState> state;  // Present if the execution has paused.
    bool has_unlocked_reads = false;
  };

  PlanExecutor(StatementPlanPtr plan, ExecutionContext& context);
  ~PlanExecutor() override;

  // The caller assigns all of them before each step.
  [[nodiscard]] std::span<Value> get_parameters() { return evaluator_.get_parameters(); }

  // Runs the plan until it ends or pauses, and writes its rows to `sink` if it has result columns.
  // Does not call RowSink::start_result. The caller holds the table locks.
  StepResult run_step(ExecutionContext& context, RowSink& sink, const StepOptions& options);
  // Returns whether the executor is still in the state at which it has paused. It can then serve
  // only the step that continues from that state, and otherwise any step.
  [[nodiscard]] bool has_retained_state() const { return has_retained_state_; }

  // For a helper, whose plan is the input of a GatherNode. Starts the root for the rows of `part`,
  // which must outlive the iteration.
  Operator& start_part(const ScanPart& part);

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
  [[nodiscard]] UnlockedReadSet& get_unlocked_reads() { return unlocked_reads_; }
  [[nodiscard]] WrittenRows& get_written_rows() { return written_rows_; }
  [[nodiscard]] CteBuffer& get_cte(std::uint32_t index) { return ctes_[index]; }
  [[nodiscard]] RowStore& get_work_table(std::uint32_t index) { return work_tables_[index]; }
  [[nodiscard]] bool is_helper() const { return part_ != nullptr; }
  // These two return nothing unless a helper's current part restricts `node`.
  [[nodiscard]] const ScanPart* find_part(const ScanNode& node) const {
    return is_helper() && divided_scans_[part_->scan_index].node == &node ? part_ : nullptr;
  }
  [[nodiscard]] std::optional<std::size_t> find_part_input(const AppendNode& node) const;
  [[nodiscard]] bool can_pause() const { return can_pause_; }
  // Calls Operator::exclude_row() of every operator.
  void exclude_row(Slot key_slot) {
    for (Operator* plan_operator : saved_operators_) plan_operator->exclude_row(key_slot);
  }

 private:
  Value evaluate_subquery(const Expression& expression) override;
  void produce_rows(RowSink& sink, const StepOptions& options, StepResult& result);
  void start_step(const StepOptions& options);
  void replay_rows(const ReplayPosition& position);
  [[nodiscard]] bool can_replay(const PauseOptions& options);
  QueryState pause_execution(const StepOptions& options, std::uint64_t row_count,
                             std::size_t new_buffer_size);
  QueryState keep_execution(const QueryState* previous_state, std::uint64_t row_count,
                            std::uint64_t last_row_checksum);
  void serialize_state(OperatorState& state);
  void release_operators();

  StatementPlanPtr plan_;
  StatementRuntime runtime_;
  Evaluator evaluator_;
  ForeignKeyEnforcer foreign_keys_;
  UnlockedReadSet unlocked_reads_{runtime_};
  WrittenRows written_rows_;
  std::vector<CteBuffer> ctes_;
  std::vector<RowStore> work_tables_;
  std::vector<std::unique_ptr<SubqueryRunner>> subqueries_;  // Null for an unused one.
  std::vector<OperatorPtr> operators_;
  // Omits the first passes of LockCollectors, so it is the same in each executor of the plan.
  std::vector<Operator*> saved_operators_;
  LockCollector* lock_collector_ = nullptr;
  ResultReader result_;
  std::vector<DividedScan> divided_scans_;
  const ScanPart* part_ = nullptr;
  bool can_pause_ = false;
  bool has_retained_state_ = false;
  OperatorState::History pause_history_;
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
  void append_sort_keys(std::string& output, std::span<const SortKey> keys) const {
    for (const SortKey& key : keys)
      evaluator_.append_key(output, key.type_id, slots_[key.slot],
                            {key.is_descending, key.is_nulls_first});
  }

  const Node& node_;
  PlanExecutor& executor_;
  StatementRuntime& runtime_;
  Evaluator& evaluator_;
  Value* const slots_;
};

}  // namespace holdfast::sql
