#pragma once

// A *live read* is one of state that no snapshot covers, such as the clock or pg_locks. Its result
// can imply a commit, so a restarted routine takes new snapshots afterwards; see
// txn/snapshot_log.h.

#include "sql/execution_context.h"
#include "sql/functions/function.h"

namespace holdfast::sql {

void record_live_read(const ExecutionContext& context);
// Calls record_live_read(), unless `function` is known to make none.
void record_volatile_call(const Function& function, const ExecutionContext& context);

}  // namespace holdfast::sql
