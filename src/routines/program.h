#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/sql_error.h"
#include "sql/parser/ast.h"
#include "sql/resolver/variable_source.h"

namespace holdfast::routines {

// The parsed body of a routine: a flat list of instructions with jumps. It depends on no catalog
// entry. All state of a running program is in a Frame (frame.h).

// Each is an index in a list of the Program or of its Frame.
using InstructionIndex = std::uint32_t;
using VariableIndex = std::uint32_t;
using SqlIndex = std::uint32_t;
using LoopIndex = std::uint32_t;
using BlockIndex = std::uint32_t;  // Only blocks with an EXCEPTION clause have one.
using NameIndex = std::uint32_t;

// The names that are visible at a point are an entry and its ancestors. Entry 0 is the root.
struct NameEntry {
  std::string name;
  std::optional<VariableIndex>
      variable;  // Absent at the start of a block, where `name` is its label.
  NameIndex parent = 0;
};

// An embedded statement, or an expression in the form of a SELECT.
struct EmbeddedSql {
  std::string text;
  sql::ast::Statement syntax;
  std::optional<SqlError> refusal;  // Replaces `syntax`, and is thrown only if the statement runs.
  NameIndex scope = 0;
  bool is_expression = false;
};

struct Query {
  SqlIndex sql = 0;  // If `is_dynamic`, the expression whose value is the statement.
  bool is_dynamic = false;
  std::vector<SqlIndex> arguments;  // USING.
};

// `name%TYPE` or `name%ROWTYPE`.
struct TypeReference {
  std::vector<std::string> names;
  bool is_row = false;
  bool is_array = false;
  NameIndex scope = 0;
};

// A type that the call supplies.
struct ParameterType {
  std::optional<std::size_t> parameter_index;  // Absent for the result, or the row of a trigger.
};

struct VariableDeclaration {
  std::string name;
  // With TypeId::kUnspecified, the variable takes the type of each assigned value.
  std::variant<sql::TypeId, sql::ast::TypeName, TypeReference, ParameterType> type;
  bool is_constant = false;
  bool is_not_null = false;
  std::optional<Query> cursor_query;  // Of a bound cursor.
  std::vector<VariableIndex> cursor_parameters;
};

// A variable, or a part of it that field names and subscripts select.
struct Target {
  VariableIndex variable = 0;
  std::vector<std::variant<std::string, SqlIndex>> path;
};

struct Assign {
  Target target;
  std::optional<SqlIndex> value;   // Absent: the variable returns to its declared state.
  bool is_string_literal = false;  // Then the value is input for the type of the target.
};

struct Jump {
  InstructionIndex destination = 0;
  std::optional<SqlIndex> condition;
  bool is_negated = false;             // It jumps unless the condition is true.
  bool is_assertion = false;           // It always jumps while plpgsql.check_asserts is off.
  std::vector<LoopIndex> ended_loops;  // Those whose EndLoop it skips.
};

// The three following instructions initialize a loop, and Iterate advances it.

struct StartIntegerLoop {
  LoopIndex loop = 0;
  SqlIndex first = 0;
  SqlIndex last = 0;
  std::optional<SqlIndex> step;
  bool is_reverse = false;
};

struct StartRowLoop {
  LoopIndex loop = 0;
  Query query;
};

struct StartArrayLoop {
  LoopIndex loop = 0;
  SqlIndex array = 0;
  int slice_dimension_count = 0;
};

struct Iterate {
  LoopIndex loop = 0;
  std::vector<Target> targets;
  InstructionIndex destination = 0;  // After the last iteration.
};

struct EndLoop {
  LoopIndex loop = 0;
};

struct RunQuery {
  enum class Kind : std::uint8_t {
    kStatement,
    kPerform,
    kReturnRows,      // RETURN QUERY, or the last statement of a set-returning SQL function.
    kReturnFirstRow,  // The last statement of any other SQL function.
  };
  Kind kind = Kind::kStatement;
  Query query;
  std::vector<Target> targets;  // INTO.
  bool is_strict = false;
};

struct Return {
  std::optional<SqlIndex> value;  // Absent: the output parameters.
  bool is_next = false;
};

// The order is that of kDiagnosticNames.
enum class Diagnostic : std::uint8_t {
  kSqlState,
  kMessage,
  kDetail,
  kHint,
  kColumn,
  kConstraint,
  kDatatype,
  kTable,
  kSchema,
  kExceptionContext,
  kRowCount,
  kContext,
  kRoutineOid,
};

struct Raise {
  std::string severity = "ERROR";
  std::string condition;  // A name or a SQLSTATE. May be empty.
  std::optional<std::string> format;
  std::vector<SqlIndex> arguments;
  std::vector<std::pair<Diagnostic, SqlIndex>> options;
};

// RAISE without parameters.
struct RaiseAgain {
  std::optional<BlockIndex> handled_block;
};

struct GetDiagnostic {
  Target target;
  Diagnostic item{};
  std::optional<BlockIndex> handled_block;
};

struct Handler {
  std::vector<std::string> sqlstates;  // An empty string stands for OTHERS.
  InstructionIndex destination = 0;
};

// Starts a subtransaction, which ends before the first instruction with a lower `block_depth`.
struct EnterBlock {
  BlockIndex block = 0;
  std::vector<Handler> handlers;
  VariableIndex sqlstate_variable = 0;
  VariableIndex message_variable = 0;
};

struct OpenCursor {
  VariableIndex cursor = 0;
  Query query;
};

struct Fetch {
  enum class Direction : std::uint8_t { kForward, kBackward, kAbsolute, kRelative };
  VariableIndex cursor = 0;
  Direction direction = Direction::kForward;
  std::variant<std::int64_t, SqlIndex> count = std::int64_t{1};
  std::vector<Target> targets;  // Empty for MOVE.
};

struct CloseCursor {
  VariableIndex cursor = 0;
};

struct EndTransaction {
  bool is_commit = false;
  bool is_chained = false;
};

using Operation = std::variant<Assign, Jump, StartIntegerLoop, StartRowLoop, StartArrayLoop,
                               Iterate, EndLoop, RunQuery, Return, Raise, RaiseAgain, GetDiagnostic,
                               EnterBlock, OpenCursor, Fetch, CloseCursor, EndTransaction>;

struct Instruction {
  Operation operation;
  std::uint32_t block_depth = 0;  // The number of subtransactions in which it runs.
  // These two are for the context of errors. The name has static storage.
  std::uint32_t line_number = 0;
  std::string_view statement_name;
};

// The variables of a trigger function, in the order of their indexes.
enum class TriggerVariable : std::uint8_t {
  kNew,
  kOld,
  kName,
  kTiming,
  kLevel,
  kOperation,
  kRelationId,
  kTableName,
  kSchemaName,
  kArgumentCount,
  kArguments,
  // An event trigger has only these.
  kEvent = 0,
  kCommandTag,
};

struct Program {
  std::vector<Instruction> instructions;
  std::vector<EmbeddedSql> statements;
  // The routine's parameters are first, or in a trigger function the TriggerVariables.
  std::vector<VariableDeclaration> variables;
  std::vector<NameEntry> names;
  VariableIndex found_variable = 0;
  LoopIndex loop_count = 0;
  BlockIndex block_count = 0;
  std::optional<sql::NameConflictRule> conflict_rule;  // Absent: plpgsql.variable_conflict.

  struct NameMatch {
    VariableIndex variable;
    std::size_t name_count;  // 2 if a label qualifies the variable, else 1.
  };
  // Finds the variable that the leading `parts` of a dotted name stand for in `scope`.
  [[nodiscard]] std::optional<NameMatch> find_variable(NameIndex scope,
                                                       std::span<const std::string> parts) const;
};

}  // namespace holdfast::routines
