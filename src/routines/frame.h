#pragma once

#include "routines/embedded_statement.h"
#include "routines/row_layouts.h"

namespace holdfast::routines {

struct LoopState {
  // The remaining iterations. They are the values of an integer loop, or indexes in `rows`.
  std::int64_t next = 0;
  std::int64_t last = -1;
  std::int64_t step = 1;
  bool has_iterated = false;
  bool is_over_array = false;                 // Then each row is one element.
  TypeId target_type = TypeId::kUnspecified;  // Of the variable, if one receives whole rows.
  QueryResult rows;                           // It has no layout in an integer loop.
};

// The state of one call between two instructions outside any EXCEPTION block.
struct Frame {
  InstructionIndex next_instruction = 0;
  std::vector<TypedValue> variables;
  std::vector<LoopState> loops;
  std::uint64_t row_count = 0;              // For GET DIAGNOSTICS.
  std::vector<VariableIndex> call_targets;  // Of the latest CALL.
  LayoutSetPtr layouts;                     // Of the values above.
  LayoutSetPtr caller_layouts;              // Of the arguments and the result.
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

// Only the same program can decode the bytes.
std::string encode_suspended_call(const SuspendedCall& call);
SuspendedCall decode_suspended_call(std::string_view bytes, ExecutionContext& context);

}  // namespace holdfast::routines
