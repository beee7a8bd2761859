#pragma once

// The writes that other pairs must make: new rows of their shards, and each change of a copied
// table.

#include <map>
#include <span>

#include "sql/distribution/distribution_context.h"
#include "sql/executor/table_writer.h"

namespace holdfast::sql {

// For TableWriter. The precondition of these three is that `context` has a distribution.

// Returns whether the new `row` belongs on this pair. Otherwise it has been sent to its owner.
[[nodiscard]] bool route_insertion(const TableDefinition& table, std::span<const Value> row,
                                   const RowChange& change, ExecutionContext& context);
// Precedes an insertion whose result depends on the existing rows.
void require_row_owner(const TableDefinition& table, std::span<const Value> row,
                       ExecutionContext& context);
// For any change that this pair makes. `new_row` is empty for a deletion.
void forward_change(const TableDefinition& table, std::span<const Value> new_row,
                    const RowChange& change, ExecutionContext& context);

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

// For a write within apply_row_batch(). Throws 0A000 if only this pair could fire its triggers.
void check_origin_has_fired_triggers(const WritePlan& plan, TriggerEvent event);

// A participant returns the rows of other pairs' shards in `result`, and the origin forwards them.
void apply_row_batch(const RowBatch& batch, ExecutionContext& context, OperationResult& result);

}  // namespace holdfast::sql
