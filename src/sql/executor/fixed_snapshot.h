#pragma once

#include "sql/execution_context.h"
#include "sql/executor/snapshot_reads.h"

namespace holdfast::sql {

// Returns whether the transaction's queries read one snapshot, which no statement can refresh. A
// routine can run DDL in the snapshot phase of a serializable transaction.
inline bool has_fixed_snapshot(const ExecutionContext& context) {
  return context.concurrency_mode == ConcurrencyMode::kTransactionSnapshot ||
         (context.snapshot_reads != nullptr && context.snapshot_reads->is_active());
}

}  // namespace holdfast::sql
