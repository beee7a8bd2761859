#pragma once

// Gives an unverified pair (pair_fence.h) the shard map and the copied rows of another, in one
// transaction. It leaves alone the definitions, and the tables whose definitions differ. All
// functions are for the write thread.

#include "sql/distribution/remote_operation.h"
#include "sql/planner/plan.h"

namespace holdfast::sql {

// The statement's further steps complete the repair.
void start_pair_repair(PairIndex pair, PairIndex source, ExecutionContext& context);

void run_operation(const RepairStart& start, ExecutionContext& context);
void run_operation(RepairCopy copy, ExecutionContext& context);
// Throws 23503 after the last rows if a distributed row references one that the source lacks.
void run_operation(const RepairedRows& rows, ExecutionContext& context);

// In a repair, a statement must not read an unverified pair's outdated copy of a table. If it may,
// this makes the other pairs compare each copied table that `locks` shows it only to read, or
// on an unverified pair to write.
void compare_read_copies(std::span<const TableLock> locks, ExecutionContext& context);
// Throws 55000 if a table of this pair differs. For the write thread.
void run_operation(const TableComparison& comparison, ExecutionContext& context);

}  // namespace holdfast::sql
