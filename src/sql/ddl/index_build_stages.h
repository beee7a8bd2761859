#pragma once

// CREATE INDEX CONCURRENTLY on several pairs. A pair that has completed its index must stop the
// table's commits until the build's own. So no pair does that before all have caught up, and all
// admit commits again if one is slow. The first pair drives the *stages*, each of which is one step
// on every pair:
//
//   kScan       The statement itself builds the index of a snapshot.
//   kWait       Catches up until the present writers have ended.
//   kCatchUp    Repeated while it is long and becomes shorter.
//   kPause      See txn/vote_pause.h. Otherwise a transaction would be prepared on one pair, which
//               must wait for it, while it waits at the gate of another.
//   kCloseGate  The last round, behind the gate. If it fails on any pair, all return to kWait.
//   kLockTable  Instead of the last two: the last round under a SHARE lock, without a timeout. For
//   a
//               transaction block, which keeps that lock anyway, and for writers that stay faster.

#include "sql/distribution/remote_operation.h"

namespace holdfast::sql {

// For the worker. The first precedes the statement on every pair. The second follows it on the
// first pair, after its repetition has been added.
void prepare_index_stages(ExecutionContext& context);
void start_index_stages(ExecutionContext& context);

// For the write thread.
void run_operation(const IndexStage& stage, ExecutionContext& context);
void run_operation(const IndexStageResult& result, ExecutionContext& context);
void run_operation(IndexStageContinuation continuation, ExecutionContext& context);

}  // namespace holdfast::sql
