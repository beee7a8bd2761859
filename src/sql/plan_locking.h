#pragma once

// The privilege checks and table locks that precede a plan.

#include "sql/cache/plan_cache.h"
#include "sql/executor/index_locks.h"

namespace holdfast::sql {

// Checks the privileges of `plan` and takes its table locks. Returns false if it must be replaced
// because the catalog changed.
bool lock_tables(const PreparedPlan& plan, const ast::Statement& syntax, ExecutionContext& context);
// Like lock_tables(), but leaves every error about the statement to its execution.
bool lock_analyzed_tables(const PreparedPlan& plan, const ast::Statement& syntax,
                          ExecutionContext& context);

// Returns whether a serializable transaction reads a snapshot instead of locking: see
// SnapshotReadSet.
bool is_in_snapshot_phase(const ExecutionContext& context);

}  // namespace holdfast::sql
