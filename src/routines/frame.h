#pragma once

#include "routines/embedded_statement.h"
#include "routines/row_layouts.h"
#include "sql/routine_runner.h"

namespace holdfast::routines {

// The bytes of rows that a loop decodes at a time, and so may encode again at each COMMIT.
inline constexpr std::size_t kLoopWindowSize = std::size_t{16} << 10;

struct LoopState {
  // The remaining iterations. They are the values of an integer loop, or indexes in `rows`.
  std::int64_t next = 0;
  std::int64_t last = -1;
  std::int64_t step = 1;
  bool has_iterated = false;
  bool is_over_array = false;     // Then each row is one element.
  LayoutSetPtr outdated_layouts;  // Those of `rows`, if they are not those of the frame.
  QueryResult rows;               // It has no layout in an integer loop.
  // The encoded rows that follow `rows`: the end of the session's string with that hash. See
  // sql::TransactionEnd::loop_rows.
  std::uint64_t stored_hash = 0;
  std::string_view stored_rows;

  // Moves at least `min_size` bytes of `stored_rows`, or all, to `rows`. May suspend.
  void load_rows(std::size_t min_size, ExecutionContext& context);
};

// The state of one call between two instructions outside any EXCEPTION block.
struct Frame {
  InstructionIndex next_instruction = 0;
  std::vector<TypedValue> variables;
  std::vector<LoopState> loops;
  std::uint64_t row_count = 0;                             // For GET DIAGNOSTICS.
  std::vector<VariableIndex> call_targets;                 // Of the latest CALL.
  LayoutSetPtr layouts;                                    // As the latest statement has seen them.
  std::map<VariableIndex, LayoutSetPtr> outdated_layouts;  // Of the variables that have others.
  LayoutSetPtr caller_layouts;                             // Of the arguments and the result.
};

// A call of a procedure or a DO block that waits for the end of its transaction. It has its own
// definition, so that it continues even if that is replaced or dropped.
struct SuspendedCall {
  sql::RoutinePtr definition;
  std::vector<TypeId> argument_types;
  std::vector<VariableType> variable_types;
  Frame frame;
  std::string callee;  // The encoded call whose result it awaits. Empty for the innermost one.
};

// Stores `call` in `end`. Throws 53200, and never suspends. Only the same program can decode it.
void encode_suspended_call(const SuspendedCall& call, sql::TransactionEnd& end,
                           ExecutionContext& context);
SuspendedCall decode_suspended_call(std::string_view bytes, sql::LoopRowsFinder find_loop_rows,
                                    ExecutionContext& context);

}  // namespace holdfast::routines
