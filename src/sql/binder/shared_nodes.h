#pragma once

// The structures that are part of both a bound query and a plan. The binder fills them, except for
// their PlanPtr fields, which the planner sets. planner/plan.h has the contract of plan nodes.

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "sql/binder/expression.h"
#include "sql/binder/table_expressions.h"
#include "sql/execution_context.h"
#include "sql/parser/ast_query.h"

namespace holdfast::sql {

struct PlanNode;
using PlanPtr = std::shared_ptr<const PlanNode>;

struct TypedSlot {
  Slot slot = 0;
  TypeId type_id = TypeId::kUnspecified;
};

struct RowLock {
  LockMode mode = LockMode::kForUpdate;
  ast::LockingClause::WaitAction wait_action = ast::LockingClause::WaitAction::kWait;
};

// Which rows of a table a view may hide from the statement. See executor/unlocked_reads.h.
enum class HiddenRows : std::uint8_t {
  kNone,
  kRejectedByScan,  // The view shows each row that the table's scan returns.
  kUnknown,
};

// Produces one row for each list of expressions. SELECT without FROM has one empty list.
struct ValuesNode {
  std::vector<ExpressionList> rows;
  std::vector<Slot> slots;
};

// For each input row, runs the calls in lockstep until all have ended. The slots of a call that has
// ended are NULL.
struct GenerateNode {
  PlanPtr input;  // Null stands for one empty row.
  std::vector<GeneratorCall> calls;
  std::optional<Slot> ordinality_slot;  // Counts from 1 for each input row.
};

enum class JoinKind : std::uint8_t {
  kInner,
  kLeft,       // An outer row without a match is returned with `inner_slots` set to NULL.
  kSemi,       // An outer row is returned once, with its first match in the inner slots.
  kAnti,       // Only outer rows without a match are returned.
  kRight,      // Hash join only. Inner rows without a match follow, with `outer_slots` set to NULL.
  kFull,       // Hash join only. Both kLeft and kRight.
  kRightSemi,  // Hash join only. An inner row is returned once, with its first match.
};

// A plan with the expressions that form each of its rows.
struct RowSource {
  PlanPtr plan;
  ExpressionList outputs;
};

// Reads the rows of StatementPlan::ctes[cte_index], which are computed on demand, buffered and
// shared by all readers. With `is_work_table`, reads the work table of that index instead.
struct CteScanNode {
  std::uint32_t cte_index = 0;
  bool is_work_table = false;
  std::vector<Slot> slots;
};

// The value has the column's type and modifier.
struct ColumnAssignment {
  ColumnNumber column_number = 0;
  ExpressionPtr value;
};

// In the write nodes, a row slot is the first of consecutive slots, one for each element of
// TableDefinition::columns. The nodes produce one row for each row that they write, with the new
// version in `new_row_slot`, or for DELETE with the input's slots. They are never restarted.

struct ConflictAction {
  // The unique indexes whose conflicts trigger the action, as indexes of WritePlan::indexes.
  std::vector<std::size_t> arbiter_indexes;
  bool is_update = false;  // Otherwise DO NOTHING, and the fields below are unused.
  LockMode lock_mode = LockMode::kForNoKeyUpdate;
  Slot excluded_row_slot = 0;  // Receives the row proposed for insertion.
  Slot existing_row_slot = 0;  // Receives the conflicting row, after it is locked.
  ExpressionPtr condition;     // May be null.
  std::vector<ColumnAssignment> assignments;
  ExpressionPtr existing_row_check;  // These two are like InsertNode::row_check.
  ExpressionPtr row_check;
};

struct InsertNode {
  PlanPtr input;
  WritePlanPtr write_plan;
  ExpressionList values;  // One for each element of TableDefinition::columns, defaults included.
  Slot new_row_slot = 0;
  std::optional<ConflictAction> on_conflict;
  ExpressionPtr row_check;  // Null, or fails unless the policies admit the new row.
  // Set if the target is a view, whose INSTEAD OF triggers replace any kind of write. For DELETE,
  // `values` is the old row too.
  std::optional<TriggerEvent> replaced_event;
  ExpressionList old_values;
  std::vector<ColumnNumber> assigned_columns;
};

// The input has locked and rechecked each row, and has loaded all of its columns that are not
// dropped. A row that the statement has already written is skipped, as when a join repeats it.
struct UpdateNode {
  PlanPtr input;
  WritePlanPtr write_plan;
  Slot key_slot = 0;
  Slot old_row_slot = 0;
  Slot new_row_slot = 0;
  std::vector<ColumnAssignment> assignments;  // In column order.
  ExpressionPtr row_check;                    // As in InsertNode.
};

// The input is like that of UpdateNode.
struct DeleteNode {
  PlanPtr input;
  WritePlanPtr write_plan;
  Slot key_slot = 0;
  Slot old_row_slot = 0;
};

// A WHEN clause. Its expressions read the target's row from MergeNode::old_row_slot.
struct MergeAction {
  bool is_matched = false;
  ExpressionPtr condition;                    // May be null.
  std::optional<TriggerEvent> event;          // Absent for DO NOTHING.
  std::vector<ColumnAssignment> assignments;  // INSERT assigns every column.
  ExpressionPtr old_row_check;                // These two are like InsertNode::row_check.
  ExpressionPtr row_check;
};

// The input joins the source with the target, whose rows it does not lock.
struct MergeNode {
  PlanPtr input;
  WritePlanPtr write_plan;
  ExpressionPtr key;             // Of the joined row of the target. NULL if none has matched.
  ExpressionList joined_values;  // The columns of that row.
  Slot old_row_slot = 0;         // Receives those, and after the lock their latest version.
  Slot new_row_slot = 0;
  ExpressionPtr recheck;  // The join condition, on `old_row_slot`. May be null.
  std::vector<MergeAction> actions;
};

struct SubqueryPlan {
  SubqueryKind kind = SubqueryKind::kScalar;
  RowSource source;  // Restarted for each evaluation. kExists has no outputs.
  // Otherwise the rows are the same throughout an execution, so `source` should run only once.
  bool is_correlated = false;
  // kAny: the arguments of the kSubquery expression are stored in `operand_slots`, and the outputs
  // of each row in `row_slots`. `test` reads only those.
  std::vector<Slot> operand_slots;
  std::vector<Slot> row_slots;
  ExpressionPtr test;
  // kAny, uncorrelated: `test` is the AND of a hashable equality of each operand with its output.
  // If a lookup finds no row, only a NULL in the operands or in a row can make the result NULL.
  bool is_hashable = false;
};

struct TableLock {
  ObjectId table_id{};
  LockMode mode = LockMode::kAccessShare;
};

}  // namespace holdfast::sql
