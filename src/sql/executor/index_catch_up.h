#pragma once

// A marked transaction's part of a concurrent index build: see txn/index_build_gate.h. A *catch-up*
// makes the new index agree with the rows that the transaction has written. It is idempotent, so it
// needs no record of what a savepoint or a takeover has undone. All functions may suspend.

#include "sql/execution_context.h"
#include "txn/index_build_lock.h"

namespace holdfast::sql {

// Follows the read of a table's definition, and precedes the use of its indexes. May start a new
// command, and throws like a write.
void catch_up_new_indexes(ExecutionContext& context);
// Like that, but first waits for the builds. For the write thread. When it returns, the transaction
// has no mark that it has not handled.
void catch_up_before_commit(ExecutionContext& context);

}  // namespace holdfast::sql
