#pragma once

// Adds a pair to a database, and removes one. All functions are for the write thread, and repeating
// one of the first four has no effect.

#include "sql/distribution/remote_operation.h"
#include "txn/data_access.h"

namespace holdfast::sql {

inline constexpr Duration kAbandonmentDelay = std::chrono::seconds(5);
// With the value on, a pair is removed without its help although its commits are in doubt.
inline constexpr std::string_view kInDoubtRollbackSetting = "holdfast.roll_back_in_doubt";

// Gives the pair the next index, and half of one pair's share of the sequences.
void reserve_pair_slot(PairId pair_id, ExecutionContext& context);
// Copies the catalog, the copied tables and the sequences to a pair that has such a slot and has
// joined. The statement's further steps complete that.
void start_pair_activation(PairIndex pair, ExecutionContext& context);
void remove_empty_pair(PairIndex pair, ExecutionContext& context);
// Removes a pair without its help. The first pair gets its shards, but not their rows. It waits for
// kAbandonmentDelay first; see engine/abandonment_monitor.h.
void abandon_pair(PairIndex pair, ExecutionContext& context);
// Precedes the removal of `coordinator` without its help, on each remaining pair. Waits until its
// branches that are prepared here have ended, and throws 55000 after a timeout: their COMMIT may
// have succeeded, and the removal would roll them back. Then locks the map and the list of pairs.
void lock_for_absent_removal(PairIndex coordinator, ExecutionContext& context);
// Returns the pairs that open transactions of the first pair are abandoning. Never suspends.
std::vector<PairIndex> list_pending_abandonments(const LockState& locks);
// For an abandoned pair. Stores `map`, which no longer has it. Transactions that use its shards
// stay open, so the gate must be closed until has_shard_users() is false.
void adopt_abandonment(const ShardMap& map, DataAccess& access);
// Returns whether a transaction has locked a shard or the list of pairs. Never suspends.
[[nodiscard]] bool has_shard_users(const LockState& locks);

void run_operation(const PairListLock& lock, ExecutionContext& context);
void run_operation(const CopiedEntries& copied, ExecutionContext& context);
void run_operation(PairCopy copy, ExecutionContext& context);
void run_operation(const PairRemoval& removal, ExecutionContext& context);

}  // namespace holdfast::sql
