#pragma once

// A marked transaction's part of a concurrent index build: see txn/index_build_gate.h. A *catch-up*
// makes the new index agree with the rows that the transaction has written. It visits only the
// writes since the previous one, and is idempotent, so a new primary starts again. All functions
// may suspend.

#include "sql/execution_context.h"
#include "txn/index_build_lock.h"

namespace holdfast::sql {

// Follows the read of a table's definition, and precedes the use of its indexes. May start a new
// command, and throws like a write.
void catch_up_new_indexes(ExecutionContext& context);
// Like that, before `plan` runs. The query of a non-volatile routine keeps its caller's view, which
// may precede writes of the transaction. It then gets 40001 if it scans an index that is incomplete
// in that view.
void prepare_new_indexes(const StatementPlan& plan, ExecutionContext& context);
// Like the first, but waits for the builds. For the write thread. When it returns, the transaction
// has no mark that it has not handled.
void catch_up_before_commit(ExecutionContext& context);

}  // namespace holdfast::sql
