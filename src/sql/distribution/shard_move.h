#pragma once

// Moves the rows of a range of shards to another pair. All functions are for the write thread.

#include "sql/distribution/remote_operation.h"

namespace holdfast::sql {

// Moves a prefix of `move.shards`: as many as have one owner and few enough rows for a short pause.
// Returns the last of them. The statement's further steps complete the move.
ShardNumber start_shard_move(ShardAssignment move, ExecutionContext& context);

void run_operation(const ShardReservation& reservation, ExecutionContext& context);
void run_operation(const MovedRows& rows, ExecutionContext& context);
void run_operation(ShardTransfer transfer, ExecutionContext& context);

}  // namespace holdfast::sql
