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

#include "sql/catalog/staged_index_build.h"
#include "sql/distribution/remote_operation.h"

namespace holdfast::sql {

// All functions are for the write thread.

// Returns whether the running CREATE INDEX CONCURRENTLY has stages, as the first pair has decided.
bool choose_index_stages(ExecutionContext& context);
// Follows the scan of `build`.
void start_index_stages(const StagedIndexBuild& build, ExecutionContext& context);

void run_operation(const IndexStage& stage, ExecutionContext& context);
void run_operation(const IndexStageResult& result, ExecutionContext& context);
void run_operation(IndexStageContinuation continuation, ExecutionContext& context);

}  // namespace holdfast::sql
