#pragma once

#include "sql/catalog/catalog_reader.h"
#include "sql/execution_context.h"
#include "sql/planner/plan.h"

namespace holdfast::sql {

// DROP INDEX CONCURRENTLY locks no table. A snapshot keeps its index, but the latest rows do not.
// The caller then checks that the catalog is unchanged.
inline void lock_scanned_indexes(const StatementPlan& plan, ExecutionContext& context) {
  if (context.concurrency_mode != ConcurrencyMode::kTwoPhaseLocking) return;
  for (const ObjectId index_id : plan.scanned_index_ids)
    lock_table(context.access, index_id, LockMode::kAccessShare);
}

}  // namespace holdfast::sql
