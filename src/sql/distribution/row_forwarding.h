#pragma once

// The writes that other pairs must make: new rows of their shards, and each change of a copied
// table.

#include <map>
#include <memory>
#include <span>

#include "sql/distribution/distribution_context.h"
#include "sql/executor/table_writer.h"

namespace holdfast::sql {

struct ActionProgress;

inline constexpr std::int64_t kMaxRowNumber = (std::int64_t{1} << 48) - 1;

// Precedes each piece of a COPY into `table`. Only the first, which is empty, can change its pair.
void route_copy_piece(const TableDefinition& table, bool is_last, ExecutionContext& context);

// For TableWriter. The precondition of these four is that `context` has a distribution.

// Returns whether the new `row` belongs on this pair. Otherwise it has been sent to its owner.
[[nodiscard]] bool route_insertion(const TableDefinition& table, std::span<const Value> row,
                                   const RowChange& change, ExecutionContext& context);
// Returns the id of a new row of a `table` without a primary key, given this pair's `row_number`.
std::int64_t make_row_id(const TableDefinition& table, std::int64_t row_number,
                         const ExecutionContext& context);
// Precedes an insertion whose result depends on the existing rows.
void require_row_owner(const TableDefinition& table, std::span<const Value> row,
                       ExecutionContext& context);
// For any change that this pair makes. `new_row` is empty for a deletion.
void forward_change(const TableDefinition& table, std::span<const Value> new_row,
                    const RowChange& change, ExecutionContext& context);

// Follows forward_change() for a copied table. Returns whether that has sent the change.
[[nodiscard]] bool forwards_copied_changes(const ExecutionContext& context);
// Sends a RowChange without a table, whose value is `progress`. Requires forwards_copied_changes().
void forward_action_progress(const ActionProgress& progress, const ExecutionContext& context);

// The rest is for the write thread, and checks no privileges, because the origin has.

// Locks the table for writing.
WritePlanPtr open_written_table(ObjectId table_id, ExecutionContext& context);

// Opens each table on first use. See TableWriter for the arguments.
class TableWriters {
 public:
  TableWriters(StatementRuntime& runtime, ForeignKeyEnforcer* foreign_keys)
      : runtime_(runtime), foreign_keys_(foreign_keys) {}

  TableWriter& get_writer(ObjectId table_id);

 private:
  StatementRuntime& runtime_;
  ForeignKeyEnforcer* foreign_keys_;
  std::map<ObjectId, std::optional<TableWriter>> writers_;
};

// The values are NULL for a deletion.
Row decode_new_row(const RowChange& change, const TableWriter& writer);

// For a write of a RowBatchApplier. Throws 0A000 if only this pair could fire its triggers.
void check_origin_has_fired_triggers(const WritePlan& plan, TriggerEvent event);

// Stores the RowBatches of one step. The origin has computed and checked each row, and has sent the
// changes that its triggers and foreign key actions have made to copied tables. What remains are
// the indexes, the references of each new row, and the actions on this pair's distributed rows.
//
// A participant returns the rows of other pairs' shards in `result`, and the origin forwards them.
class RowBatchApplier {
 public:
  RowBatchApplier(ExecutionContext& context, OperationResult& result);
  ~RowBatchApplier();

  void apply_batch(const RowBatch& batch);
  // Follows the last batch.
  void finish_statements();
  // Returns the objects that the queued actions and checks of unfinished statements refer to.
  [[nodiscard]] std::vector<TreeId> list_used_objects() const;

 private:
  struct OpenStatement;

  void apply_change(const RowChange& change, TableWriter& writer, RowBatch& returned_batch);
  void finish_statement(std::uint32_t nesting_depth);

  ExecutionContext& context_;
  OperationResult& result_;
  std::map<std::uint32_t, std::unique_ptr<OpenStatement>> statements_by_depth_;
};

}  // namespace holdfast::sql
