#pragma once

#include "routines/compiled_routine.h"
#include "routines/frame.h"
#include "sql/routine_runner.h"
#include "txn/nested_view.h"

namespace holdfast::routines {

class RoutineRuntime;

// One call of a routine. It runs in its caller's task, with its own copy of the ExecutionContext.
// Every function may suspend and throw SqlException.
class Interpreter final : private sql::RunningRoutine, private StatementOwner {
 public:
  Interpreter(RoutineRuntime& runtime, CompiledPtr routine, ExecutionContext& caller);

  [[nodiscard]] ExecutionContext& get_context() { return context_; }
  void set_arguments(sql::Arguments arguments);
  void set_variable(TriggerVariable variable, Value value) {
    frame_.variables[to_integer(variable)].value = std::move(value);
  }

  // Returns the result, or for a set-returning function the array of the results. Throws
  // sql::TransactionEnd at COMMIT and ROLLBACK.
  Value run_program();
  Value resume_program(Frame frame, std::string_view callee, sql::LoopRowsFinder find_loop_rows);

  // Plans the statements of an SQL function, and checks its result type. Runs nothing.
  void check_sql_body();

 private:
  struct OpenBlock {
    const EnterBlock* entry;
    std::unique_ptr<sql::Subtransaction> subtransaction;
  };

  // interpreter.cpp: control flow, variables and results.
  Value continue_program(std::function<Value()> resume_callee);
  void run_instructions();
  void execute_operation(const Assign& assign);
  void execute_operation(const Jump& jump);
  void execute_operation(const StartIntegerLoop& start);
  void execute_operation(const StartRowLoop& start);
  void execute_operation(const StartArrayLoop& start);
  void execute_operation(const Iterate& iterate);
  void execute_operation(const EndLoop& end);
  void execute_operation(const Return& result);
  void execute_operation(const EndTransaction& end);
  void assign_target(const Target& target, TypedValue source);
  // An empty `row` stands for NULLs.
  void assign_row(std::span<const Target> targets, std::span<const Value> row,
                  const LayoutPtr& layout);
  void set_found(bool is_found) {
    frame_.variables[program_.found_variable].value.assign_integer(is_found ? 1 : 0);
  }
  Value convert_result(TypedValue source);
  Value collect_output_parameters();

  // interpreter_layouts.cpp: row types that change during the call. See row_layouts.h.
  [[nodiscard]] VariableType get_current_type(VariableType type) const;
  [[nodiscard]] VariableType get_variable_type(VariableIndex variable) const {
    return get_current_type(routine_->variable_types[variable]);
  }
  bool update_layouts() override;
  // For a type that no declaration names.
  void track_row_type(TypeId type);
  void replace_layouts(LayoutSetPtr layouts);
  // These two give a variable the layouts of the frame.
  void update_variable(VariableIndex variable);
  void update_if_lossless(VariableIndex variable);
  void prepare_partial_assignment(const Target& target);
  // Like assign_row(), for a row that was read with `layouts`.
  void assign_outdated_row(std::span<const Target> targets, std::span<const Value> row,
                           const LayoutPtr& layout, const LayoutSetPtr& layouts);
  Value convert_for_statement(VariableIndex variable, const Value& value, TypeId type) override;
  Value convert_for_caller(Value result);

  // interpreter_queries.cpp: embedded SQL and cursors.
  [[nodiscard]] VariableScope get_scope() {
    return {*this, &program_, frame_.variables, routine_->variable_types};
  }
  [[nodiscard]] bool is_newer_than_snapshot() const override { return is_newer_than_snapshot_; }
  EmbeddedStatement& start_statement(SqlIndex index);
  TypedValue evaluate_expression(SqlIndex index);
  Value evaluate_expression(SqlIndex index, TypeId type);
  // Runs `assign` if it appends to its target, as `a := a || x` does, without copying the array.
  bool try_append_elements(const Assign& assign);
  QueryResult run_query(const Query& query, RowLimits limits);
  QueryResult read_all_rows(const Query& query);
  QueryResult run_statement(EmbeddedStatement& statement, const VariableScope& scope,
                            RowLimits limits);
  void run_session_command(const sql::SessionCommand& command);
  void execute_operation(const RunQuery& run);
  void assign_into_targets(const RunQuery& run);
  void assign_call_targets(std::span<const Value> row, std::span<const TypeId> types);
  void return_rows(const QueryResult& rows);
  // Returns whether each row of `layout` is a result's fields, instead of having it as its column.
  [[nodiscard]] bool check_result_columns(const RowLayout* layout) const;
  void execute_operation(const OpenCursor& open);
  void execute_operation(const Fetch& fetch);
  void execute_operation(const CloseCursor& close);
  Value& get_cursor_name(VariableIndex variable);
  sql::RoutineCursors::iterator find_cursor(VariableIndex variable);

  // interpreter_errors.cpp: RAISE, EXCEPTION and diagnostics.
  void execute_operation(const Raise& raise);
  void execute_operation(const RaiseAgain& raise);
  void execute_operation(const GetDiagnostic& get);
  void execute_operation(const EnterBlock& enter);
  std::optional<std::string> evaluate_text(SqlIndex index);
  [[nodiscard]] const SqlError& get_handled_error(std::optional<BlockIndex> block) const;
  [[nodiscard]] std::string describe_position() const override;
  // Continues at the handler of `error`, or throws it.
  void handle_error(SqlError error);

  RoutineRuntime& runtime_;
  const CompiledPtr routine_;
  const Program& program_;
  const sql::RoutineDefinition& definition_;
  const bool can_end_transaction_;
  ExecutionContext context_;
  NestedView view_;
  bool is_newer_than_snapshot_ = false;
  std::string search_path_;  // Owns context_.search_path.

  Frame frame_;
  const Instruction* instruction_ = nullptr;  // The running one.
  // For the context of errors. It is valid while the statement runs, and after it has failed.
  const EmbeddedStatement* running_statement_ = nullptr;
  std::shared_ptr<std::vector<EmbeddedStatement>> dynamic_statements_;  // Of the latest EXECUTE.
  std::vector<TypedValue> dynamic_arguments_;                           // Likewise.
  bool is_raising_again_ = false;
  std::vector<OpenBlock> open_blocks_;
  std::vector<SqlError> handled_errors_;  // By BlockIndex.
  std::optional<Value> result_;           // Set by RETURN.
  ValueBuffer result_rows_;
};

}  // namespace holdfast::routines
