#pragma once

#include <map>
#include <string>

#include "sql/execution_context.h"
#include "sql/functions/function.h"

namespace holdfast::sql {

struct RoutineDefinition;

// Thrown by COMMIT or ROLLBACK in a procedure or a DO block, if
// ExecutionContext::can_end_transaction. The session ends the transaction, and continues with
// RoutineRunner::resume_call() in the next one.
struct TransactionEnd {
  bool is_commit = false;
  bool is_chained = false;
  std::string suspended_call;
};

// A cursor that a routine has opened in the present step.
struct RoutineCursor {
  Value null_row;             // A record with the names and types of the columns.
  Value rows;                 // An array of records.
  std::int64_t position = 0;  // The 1-based number of the current row.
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
  virtual Value call_routine(TreeId routine_id, Arguments arguments,
                             std::span<const TypeId> argument_types, ExecutionContext& context) = 0;
  virtual void run_block(std::string_view body, ExecutionContext& context) = 0;
  virtual Value resume_call(std::string_view suspended_call, ExecutionContext& context) = 0;
  // Throws the errors that CREATE FUNCTION reports about a body.
  virtual void check_body(const RoutineDefinition& routine, ExecutionContext& context) = 0;
};

}  // namespace holdfast::sql
