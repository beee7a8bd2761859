#pragma once

// Physical plans: the contract between the planner and the executor.
//
// A plan is immutable, shared between executions and independent of parameter values. Each node is
// an iterator. Producing a row means leaving its values in slots (binder/expression.h):
//   - The slots of a node's current row stay unchanged until that node is advanced or restarted.
//   - A node that does not buffer rows passes its input's slots through without copying.
//   - A node that buffers rows saves the slots that it lists and restores them for each output row.
//   - A node may be restarted at any time, also before its end. It then evaluates its expressions
//     again, because the slots of enclosing nodes may have changed.
// An expression pointer is non-null unless its comment says otherwise. A condition passes only if
// it is true, and a null condition always passes.

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/binder/expression.h"
#include "sql/binder/shared_nodes.h"
#include "sql/binder/table_expressions.h"
#include "sql/execution_context.h"
#include "sql/index/search_operator.h"
#include "sql/statement_result.h"

namespace holdfast::sql {

struct ColumnSlot {
  ColumnNumber column_number = 0;
  Slot slot = 0;
};

// Where the rows of one table reference are loaded.
struct TableSlots {
  TablePtr table;
  std::string alias;
  std::vector<ColumnSlot> columns;  // Only those that the statement reads, in column order.
  std::optional<Slot> key_slot;     // Receives the row's key in the table's tree, as a string.
};

// Restricts one key column to single values. Their type has the column's TypeFamily.
struct KeyEquality {
  enum class Kind : std::uint8_t {
    kValue,   // Equal to `value`. NULL matches nothing.
    kAnyOf,   // Equal to an element of the array `value`, which may hold NULLs and duplicates.
    kIsNull,  // `value` is null.
    kEach,    // Each value that the index has, in turn. Only for the first key. `value` is null.
  };
  Kind kind = Kind::kValue;
  ExpressionPtr value;
  // For kAnyOf: the last earlier equality whose array is parallel to `value`. Only their elements
  // at equal indexes are combined, as in `(a, b) IN ((1, 2), (3, 4))`.
  std::optional<std::size_t> paired_equality_index;
};

// In value order, not byte order: a lower bound of a descending column ends the key range.
// Without is_stored_key_order_exact(), it is inclusive, and the scan's filter has the condition.
struct KeyBound {
  ExpressionPtr value;  // NULL matches nothing.
  bool is_inclusive = false;
  // Inclusive bounds of the following key columns, which have this column's direction. Each applies
  // only where all previous columns equal their bounds. A NULL ends the list.
  ExpressionList later_values;
};

struct SearchCondition {
  std::size_t key_index = 0;
  SearchOperator search_operator = SearchOperator::kEquals;
  ExpressionPtr value;  // NULL matches nothing.
};

// Restricts a scan of a table's own tree to the rows that an unordered index finds.
struct IndexSearch {
  const IndexDefinition* index = nullptr;  // Null: no restriction. Owned by the table.
  // Unless the index is inverted: equalities of its leading kOrdered keys, and after all of those
  // possibly a condition on its kInterval key. The scan's filter repeats them all.
  std::vector<SearchCondition> conditions;
};

// Reads a table in the order of one of its trees.
//
// The key columns of a secondary index that is not unique are its own keys followed by the primary
// key's columns. Key conditions are evaluated at each start, and `filter` does not repeat them.
// Unpaired kAnyOf columns stand for their cross product, which is visited in scan order.
struct ScanNode {
  TableSlots target;
  // Null for the tree of a table without a primary key. Owned by the table.
  const IndexDefinition* index = nullptr;
  std::vector<KeyEquality> equalities;  // For the leading key columns.
  // For the key column after those. All apply. Any bound excludes NULL.
  std::vector<KeyBound> lower_bounds;
  std::vector<KeyBound> upper_bounds;
  IndexSearch search;  // Excludes equalities and bounds.
  ScanDirection direction = ScanDirection::kForward;
  // Every key column of a unique index has a kValue or kAnyOf equality, and there is no bound.
  bool is_unique_lookup = false;
  // Secondary index only: the entry's key and value hold all of `target.columns` exactly.
  bool is_index_only = false;
  ExpressionPtr filter;  // May be null.
  // Each row that passes `filter` is locked before it is returned. If its latest version is not the
  // one that was read, that version is loaded and returned only if it passes `recheck`.
  std::optional<RowLock> lock;
  ExpressionPtr recheck;  // The key conditions and `filter` together. May be null.
  // With `lock`: omits a row that the transaction has written since the statement or cursor began.
  // Not set for the target of UPDATE or DELETE, whose node makes that test itself.
  bool skips_own_writes = false;
  // Set if a LockRowsNode above locks some of these rows. Two-phase locking can take this lock
  // instead of a shared one, which avoids upgrade deadlocks.
  std::optional<RowLock> later_lock;
  // A LimitNode may end the scan early, so two-phase locking locks a range as the scan advances.
  bool is_limited = false;
  HiddenRows hidden_rows = HiddenRows::kNone;
  std::uint32_t estimated_entry_count = 0;  // In its key ranges.
};

inline bool is_secondary_scan(const ScanNode& node) {
  return node.index != nullptr && !node.index->is_primary;
}

inline bool is_skip_scan(const ScanNode& node) {
  return !node.equalities.empty() && node.equalities.front().kind == KeyEquality::Kind::kEach;
}

// Returns the tree whose order `scan` follows.
inline TreeId get_scanned_tree(const ScanNode& scan) {
  return scan.index != nullptr ? scan.index->tree_id : scan.target.table->tree_id;
}

// The primary key's columns follow those of a secondary index.
inline const IndexKey& get_scan_key(const ScanNode& scan, std::size_t index) {
  const std::vector<IndexKey>& keys = scan.index->keys;
  return index < keys.size() ? keys[index]
                             : scan.target.table->find_primary_key()->keys[index - keys.size()];
}

// Reads a relation of pg_catalog. It may be restarted often.
struct VirtualScanNode {
  TableSlots target;
  ColumnNumber key_column_number = 0;  // If not 0, it passes is_virtual_key(), and `target` has it.
  KeyEquality key;                     // Restricts that column. Its kind is kValue or kAnyOf.
};

struct FilterNode {
  PlanPtr input;
  ExpressionPtr condition;
  // `condition` reads no slot of the input. It is evaluated once at each start, and the input is
  // not started unless it passes.
  bool is_one_time = false;
  bool is_operand_check = false;  // It only tests whether operands fail, so EXPLAIN omits it.
};

// Performs the assignments in order for each input row.
struct ProjectNode {
  PlanPtr input;
  std::vector<SlotAssignment> assignments;
};

// Returns whether a join must remember which inner rows have had a match.
inline bool marks_inner_rows(JoinKind kind) {
  return kind == JoinKind::kRight || kind == JoinKind::kFull || kind == JoinKind::kRightSemi;
}

// Restarts `inner`, which may read the outer row's slots, for each outer row. Keeps outer order.
struct NestedLoopNode {
  JoinKind kind = JoinKind::kInner;
  PlanPtr outer;
  PlanPtr inner;
  ExpressionPtr condition;  // May be null.
  std::vector<Slot> inner_slots;
  bool has_single_outer_row = false;  // At most.
  bool is_lateral = false;            // The query itself makes `inner` read the outer row.
};

// Buffers all of `inner`, then probes it with each outer row. Keeps outer order, apart from the
// final rows of kRight and kFull. A NULL key matches nothing. Without keys, every pair is tested.
struct HashJoinNode {
  JoinKind kind = JoinKind::kInner;
  PlanPtr outer;
  PlanPtr inner;
  ExpressionList outer_keys;
  ExpressionList inner_keys;  // Each has the TypeFamily of its outer key.
  ExpressionPtr condition;    // May be null.
  std::vector<Slot> inner_slots;
  std::vector<Slot> outer_slots;
  // The join is restarted and `inner` reads no slot of an enclosing node, so the table is kept.
  bool is_inner_reusable = false;
  // kInner only. This many outer rows each read `inner` again before it is buffered, so that a few
  // probes of a large input need no memory.
  std::uint32_t unbuffered_probe_count = 0;
  // `inner` filters a CTE that locks rows or is volatile. A probe reads a row of it only after the
  // matches that are already buffered, so the effects are those of a nested loop.
  bool is_lazy = false;
  bool keeps_order = false;          // Also after a spill, which then needs a sort.
  bool reads_ahead = false;          // All rows are read without a pause, and have no side effects.
  bool has_many_outer_rows = false;  // By the estimate. The table may be built before the first.
};

enum class AggregatePhase : std::uint8_t {
  kComplete,
  kPartial,  // The result of each call is the state of its accumulator.
  kFinal,    // Merges the states that a kPartial node below has left in the same slots.
};

// Produces one row for each group, in the slots of `group_keys` and `calls`, which no input node
// writes. Without keys it produces exactly one row.
struct AggregateNode {
  PlanPtr input;
  std::vector<SlotAssignment> group_keys;
  // Evaluated on the first row of each group, but not compared: the keys determine them.
  std::vector<SlotAssignment> dependent_values;
  std::vector<AggregateCall> calls;
  // The rows of a group are adjacent, and groups are returned in input order. Otherwise they are
  // hashed, and returned in any deterministic order.
  bool is_input_grouped = false;
  std::vector<Slot> input_slots;  // Those that `dependent_values` and `calls` read.
  AggregatePhase phase = AggregatePhase::kComplete;
  bool reads_batches = false;  // The input is large, and neither it nor a call has a side effect.
};

struct SortKey {
  Slot slot = 0;
  TypeId type_id = TypeId::kUnspecified;
  bool is_descending = false;
  bool is_nulls_first = false;
};

// A stable sort. Without keys, it only reads all of its input before it returns a row.
struct SortNode {
  PlanPtr input;
  std::vector<SortKey> keys;
  std::vector<Slot> kept_slots;  // Includes the keys.
  // Those of the LimitNode above; either may be null. If `limit` is present, not NULL and not
  // negative, only the first limit + offset rows are read.
  ExpressionPtr limit;
  ExpressionPtr offset;
  // The input is ordered by this many of the keys, so it is read and sorted in batches.
  std::size_t presorted_key_count = 0;
};

// Passes the first row of each distinct key, in input order. NULLs are equal.
struct DistinctNode {
  PlanPtr input;
  std::vector<TypedSlot> keys;
  bool is_input_grouped = false;
  std::vector<Slot> kept_slots;  // Includes the keys.
  // Neither the order nor the time of the first row matters, so an AggregateNode may replace it.
  bool may_aggregate = false;
};

// `limit` and `offset` are int8 and may be null. They are evaluated at each start. NULL means no
// limit or offset, and a negative value is 2201W or 2201X. No row past the limit is requested.
struct LimitNode {
  PlanPtr input;
  ExpressionPtr limit;
  ExpressionPtr offset;
  ExpressionList volatile_outputs;  // Evaluated for each skipped row, for their side effects.
};

// Computes the calls of one window. The input is sorted by the partition keys and then the order
// keys, and that order is kept. Looking ahead overwrites `kept_slots`, so the node restores the
// last row that it read before it advances the input. It reads a row only once a result needs it.
struct WindowNode {
  PlanPtr input;
  std::vector<TypedSlot> partition_keys;
  std::vector<TypedSlot> order_keys;
  std::vector<WindowCall> calls;
  std::vector<Slot> kept_slots;  // Includes the keys and the slots that the calls read.
};

// Concatenates the inputs, storing the outputs of each in `slots`.
struct AppendNode {
  std::vector<RowSource> inputs;
  std::vector<Slot> slots;
  bool has_fallback = false;  // The second input runs only if a key of the first one fails.
  // If not empty, each input is ordered by these of `slots`, and the inputs are merged instead.
  std::vector<SortKey> merge_keys;
};

// INTERSECT or EXCEPT. NULLs are equal.
struct SetOperationNode {
  bool is_intersect = false;
  bool is_all = false;
  RowSource left;
  RowSource right;
  std::vector<TypedSlot> slots;
};

// Returns the rows of `initial`. Then, while the previous step returned rows, those become the
// work table `cte_index` and `recursive` is restarted. Unless `is_all`, a row equal to an earlier
// one is dropped.
struct RecursiveUnionNode {
  std::uint32_t cte_index = 0;
  bool is_all = false;
  RowSource initial;
  RowSource recursive;
  std::vector<TypedSlot> slots;
};

// Divides the range of the scan that drives `input`, runs `input` for each part on helper threads,
// and returns their rows in the order of the parts. It runs `input` itself, once, if the range is
// small or there are no helpers. Either way the statement has the same result, in the same order.
// All its rows must be read without a pause.
struct GatherNode {
  PlanPtr input;
  std::vector<Slot> slots;
  // In entries of the scan.
  std::uint32_t min_part_size = 1;
  std::uint32_t preferred_part_size = 1;
  // The trees of the other scans, if they read those whole and no scan looks up rows.
  std::optional<std::vector<TreeId>> other_tree_ids;
};

// Discards the buffered rows of the listed CTEs at each start, because they are correlated.
struct ResetCtesNode {
  PlanPtr input;
  std::vector<std::uint32_t> cte_indexes;
};

// For each input row, locks the row of each target in order. A row is dropped if one of them no
// longer exists or is skipped. If a latest version is not the one that was read, it is loaded into
// the target's slots, and the row is returned only if it then passes `recheck`.
struct LockRowsNode {
  struct Target {
    TableSlots slots;  // `key_slot` is present and was filled by a scan below.
    RowLock lock;
    std::vector<TableSlots> members;  // If not empty, the member prefix of a key selects one.
  };
  PlanPtr input;
  std::vector<Target> targets;
  ExpressionPtr recheck;  // May be null.
  // Those of the targets, and those that `recheck` assigns. They get the input's values back before
  // it is advanced.
  std::vector<Slot> modified_slots;
  bool skips_own_writes = false;  // As in ScanNode.
  // The leading keys of a SortNode below, as far as they read only one target. May be empty. See
  // executor/lock_collector.h.
  std::vector<SortExpression> lock_order;
  std::size_t ordered_target_index = 0;
};

struct PlanNode {
  std::variant<ScanNode, VirtualScanNode, ValuesNode, GenerateNode, FilterNode, ProjectNode,
               NestedLoopNode, HashJoinNode, AggregateNode, SortNode, DistinctNode, LimitNode,
               WindowNode, AppendNode, SetOperationNode, RecursiveUnionNode, CteScanNode,
               ResetCtesNode, GatherNode, LockRowsNode, InsertNode, UpdateNode, DeleteNode,
               MergeNode>
      operation;
  double estimated_rows = 0;
  double estimated_cost = 0;
};

struct CtePlan {
  std::string name;
  RowSource source;  // The plan is null if the CTE is unused or was inlined.
  // It runs to its end exactly once, at the latest after the root has ended.
  bool is_data_modifying = false;
  bool is_correlated = false;  // A ResetCtesNode lists it.
};

// The size of a table when a plan was chosen.
struct TableSize {
  TreeId tree_id{};
  std::uint64_t entry_count = 0;
};

enum class CommandKind : std::uint8_t { kSelect, kInsert, kUpdate, kDelete, kMerge };

// What a plan does besides reading.
struct PlanEffects {
  bool uses_shared_state = false;  // It has a volatile function or a view of the node's state.
  bool scans_catalog = false;      // It has a virtual table that describes only definitions.
  bool calls_routine = false;      // A routine chooses the thread of each of its own statements.
  bool calls_volatile_routine = false;
  bool locks_rows = false;
  // False if two-phase locking makes at most one request for a key or a range.
  bool may_read_many_ranges = false;
  bool scans_range = false;  // False if every scan is a lookup of unique keys.
};

// What a pause may compute before a client fetches it. See executor/result_reader.h.
struct ReadAheadPlan {
  bool has_root_side_effects = false;    // In the operators. See side_effects.h.
  bool has_output_side_effects = false;  // In the outputs of the statement.
  std::vector<Slot> output_slots;        // The slots of the root that those outputs read.
  // As in PostgreSQL, the first fetch computes all rows, with its settings, and reports any error.
  bool reads_all_rows = false;
  bool depends_on_settings = false;  // It calls a stable function.
};

struct StatementPlan {
  // Returns whether no operator writes or locks a row.
  [[nodiscard]] bool only_reads() const {
    return command == CommandKind::kSelect && !effects.locks_rows &&
           std::ranges::none_of(ctes, &CtePlan::is_data_modifying);
  }

  CommandKind command = CommandKind::kSelect;
  RowSource root;               // The row count of the command tag is the number of its rows.
  ExpressionPtr operand_check;  // Precedes `root`. May be null. See constant_operands.h.
  // Parallel to root.outputs. Absent for DML without RETURNING.
  std::optional<std::vector<ResultColumn>> columns;
  std::vector<SubqueryPlan> subqueries;  // An element that no expression uses has a null plan.
  std::vector<CtePlan> ctes;
  Slot slot_count = 0;
  std::uint32_t cache_count = 0;

  // Of $1 to $n. A domain has its own OID, and the caller enforces it.
  std::vector<TypeId> parameter_types;
  // It is valid only for PlanOptions::parameter_values of these parameters. If those are absent, it
  // only describes the statement.
  std::vector<std::uint32_t> folded_parameter_indexes;
  // Parallel to PlanOptions::literal_locations. Literal N is the parameter at index
  // parameter_types.size() + N, whose value is parse_text_value of the literal's text with this
  // type. The plan itself applies any type modifier. kUnspecified means that the literal stayed a
  // constant, so the plan is valid only for the same literal and never reads that parameter.
  std::vector<TypeId> literal_types;

  std::vector<TableLock> table_locks;  // One for each table and view, in order of first use.
  RequiredPrivileges required_privileges;
  std::vector<TableSize> table_sizes;
  std::vector<TreeId> scanned_tree_ids;
  std::vector<ObjectId> scanned_index_ids;  // Of those that are not unique.
  bool can_pause = false;       // It writes no rows, so execution can stop after any row.
  bool is_single_scan = false;  // It has only a ScanNode, under at most one LimitNode.
  ReadAheadPlan read_ahead;
  // It is a single scan whose output depends only on its parameters and the rows that it sees.
  // It locks the same keys in each run, however many rows the run takes.
  bool is_repeatable = false;
  // A literal that is not a parameter depends on a setting, the clock or the rules of a time zone.
  bool has_session_dependent_literal = false;
  PlanEffects effects;

  std::vector<std::string> slot_names;  // For EXPLAIN. Empty unless PlanOptions::is_for_explain.
};

using StatementPlanPtr = std::shared_ptr<const StatementPlan>;

}  // namespace holdfast::sql
