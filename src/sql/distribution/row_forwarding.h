#pragma once

// The writes that other pairs must make: new rows of their shards, and each change of a copied
// table.

#include <span>

#include "sql/distribution/distribution_context.h"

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

// For the write thread of a participant. The origin has checked the privileges.
void apply_row_batch(const RowBatch& batch, ExecutionContext& context);

}  // namespace holdfast::sql
