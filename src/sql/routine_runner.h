#pragma once

#include <map>
#include <string>

#include "sql/execution_context.h"
#include "sql/functions/function.h"
#include "sql/trigger_kinds.h"
#include "sql/types/collation.h"

namespace holdfast::sql {

struct RoutineDefinition;
struct RowType;
struct TableDefinition;
struct TriggerDefinition;

// The rows that a statement has changed in one table, as records.
struct TransitionTables {
  std::vector<Value> old_rows;
  std::vector<Value> new_rows;
};

struct TriggerCall {
  const TableDefinition& table;
  const TriggerDefinition& trigger;
  TriggerEvent event;
  Value old_row;  // Each is a record or NULL.
  Value new_row;
  const TransitionTables* transition_tables = nullptr;
  bool is_in_action = false;  // A foreign key action, which counts as a trigger, is firing it.
  std::span<const std::int16_t>
      assigned_columns;  // Their numbers, for a BEFORE UPDATE row trigger.
};

// Thrown by COMMIT or ROLLBACK in a procedure or a DO block, if
// ExecutionContext::can_end_transaction. The session ends the transaction, and continues with
// RoutineRunner::resume_call() in the next one.
struct TransactionEnd {
  bool is_commit = false;
  bool is_chained = false;
  std::string suspended_call;
  // The remaining rows of its large loops, by a hash. The session keeps them until the next end
  // that does not name them. An empty string stands for one that it has, so each is mirrored once.
  std::map<std::uint64_t, std::string> loop_rows;
};

// Returns such a string, which stays valid until the statement ends or ends its transaction.
using LoopRowsFinder = absl::FunctionRef<std::string_view(std::uint64_t hash)>;

// A cursor that a routine has opened in the present step.
struct RoutineCursor {
  Value null_row;                           // A record with the names and types of the columns.
  Value rows;                               // An array of records.
  std::int64_t position = 0;                // The 1-based number of the current row.
  std::shared_ptr<const RowType> row_type;  // Also has the columns' modifiers and domains.
};

class RunningRoutine {
 public:
  virtual ~RunningRoutine() = default;
  // Returns the routine's line of the context of an error.
  [[nodiscard]] virtual std::string describe_position() const = 0;
};

// Runs procedural code. The library `routines` implements it. The functions run on the thread of
// `context`, may suspend, and throw SqlException.
class RoutineRunner {
 public:
  virtual ~RoutineRunner() = default;

  // Returns the result, or for a set-returning function NULL or an array of the results.
  // `collation` is that of the arguments. The type of a polymorphic parameter may be the OID of a
  // domain, which its argument satisfies.
  virtual Value call_routine(TreeId routine_id, Arguments arguments,
                             std::span<const TypeId> argument_types, Collation collation,
                             ExecutionContext& context) = 0;
  // Returns a record or NULL. The record may have any fields.
  virtual Value call_trigger(const TriggerCall& call, ExecutionContext& context) = 0;
  // Precondition: context.event_trigger is set.
  virtual void call_event_trigger(TreeId routine_id, ExecutionContext& context) = 0;
  virtual void run_block(std::string_view body, ExecutionContext& context) = 0;
  virtual Value resume_call(std::string_view suspended_call, LoopRowsFinder find_loop_rows,
                            ExecutionContext& context) = 0;
  // Throws the errors that CREATE FUNCTION reports about a body.
  virtual void check_body(const RoutineDefinition& routine, ExecutionContext& context) = 0;
  // Tests a value that no plan of the statement tests, such as a variable or the input of a record.
  virtual void check_domain_value(TreeId domain_id, const Value& value,
                                  const ExecutionContext& caller) = 0;
};

}  // namespace holdfast::sql
