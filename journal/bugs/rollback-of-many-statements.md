# The rollback of very many writing statements stalled every session of the pair

**Found by** a review of the project's records (a model): [retained-undo.md](../retained-undo.md) listed the step as not bounded.
A developer (a model) then measured a stall of 0.7 s after 745,000 updates of one row. The default `transaction_memory_limit`
admits about 4 million statements, which by extrapolation exceeds the promised 3 s.

## Cause

A profile of the primary showed two linear costs, both mostly cache misses:

1. The walk from a tree entry past the undone versions of its key, one write set at a time. It cannot yield, because its callers hold
   a tree slot. The cleaner makes it once, and an UPDATE of that row several times. Every follower repeats it.
2. Passes over the write sets: two that changed their state, one in `apply_rollback()`, and two in the cleaner.

## Fix

The versions that one transaction wrote of a key form a skip list. A hash of the write id gives each write set a level, and one in 16
is above level 0. Such a write set stores, for each key, the id of the nearest older version of at least its level, if that is at least
8 steps away. A walk follows a pointer if both ends have the same state. The pointers are only shortcuts along the existing chain, so no
record or checkpoint holds them: a follower and a replay build them as they apply the writes, and loading a checkpoint rebuilds them.
Reads that can pause after 64 versions are unchanged.

The state changes in one pass, with prefetching, and the cleaner's two passes yield.

Rejected without a trial: a walk that yields, because a follower would still hold up the stream for all of it; and one state for all
write sets of a transaction, because workers read that state under each write set's latch.

The first draft allowed a pointer to any version. A command that writes a key before and after nested commands then pointed to itself,
and the walk never ended. Pointers now lead only to lower ids.

## Measurements

The longest single-row commit of another session, on a pair with a spare on one shared machine at a load average of 45 to 100. One run each.

| | before | skip list and prefetching | also one pass, and a yielding partition |
|---|---|---|---|
| 500,000 updates of one row, ROLLBACK TO and another update | 0.97 s | 0.13 s | 0.10 s |
| 500,000 updates of one row, ROLLBACK | 0.56 s | 0.31 s | 0.12 s |
| 3,000,000 updates of one row, ROLLBACK | not run | not run | 0.78 s |

The 500,000 updates took 33 to 35 s before and 31 to 34 s after. A write set grows by 8 bytes, and a pointer is charged to its transaction
with 56 bytes and its key.

The change of state and the pass in `apply_rollback()` remained one step on each node, as did the change of state at COMMIT.
A `transaction_memory_limit` far above the default could therefore still admit a stall of over 3 s.

A second attempt timed `TransactionTable` alone with 4 million write sets, which use the default limit. COMMIT prefetched all of them before it changed
the first, so each left the cache again. It now prefetches 8 ahead, as a rollback does. Three alternating runs:

| | before | after |
|---|---|---|
| Start of the commit | 0.16 to 0.19 s | 0.08 to 0.09 s |
| Publication | 0.20 to 0.25 s | 0.15 to 0.16 s |
| Rollback, unchanged | 0.17 to 0.22 s | 0.18 to 0.23 s |

The pass cannot yield, because a reader or a checkpoint would see half a transaction as ended. Constant time needs a state that the write sets
share, with a boundary for each partial rollback. That changes every visibility check on two kinds of thread, the copy-on-write capture and
the accounting of checkpoint sizes. A mistake there gives wrong answers, while the stall needs several times the default limit, so it was not built.

## Deferred changes

A shared state is not needed after all. A change of over 4,096 write sets is queued, and a write set gets the changes that it has missed whenever the
table returns it. The visibility check stays as it was. A capture gets the changes that were queued before its start, and a worker leaves unfinished write
sets to the write thread while any change is queued. With the threshold set to 1, the engine's, the transactions' and the SQL tests and 60 simulated seeds
gave the same results.

That left a savepoint around each statement, as drivers and frameworks send it: each has a lock group, and releasing those took 220 ns apiece. Prefetching
them gained little. A release now reads one array, and a lookup confirms a group in its session's array while released groups await their cleanup.

The longest statement of another session, on a shared machine at a load average of 25 to 50. One run each.

| | before | deferred changes and prefetched groups | also deferred groups |
|---|---|---|---|
| 3 million updates, COMMIT | 0.14 s | 0.04 s | 0.05 s |
| 3 million updates, ROLLBACK | 1.59 s | 0.02 s | 0.02 s |
| 2 million updates in savepoints, COMMIT | 1.40 s | 0.77 s | 0.05 s |
| 2 million updates in savepoints, ROLLBACK | 1.23 s | 0.45 s | 0.17 s |

What remains linear is one pass over an array with a pointer for each statement.

## Tests

`LongVersionChainTest` in `tests/unit/txn/data_access_test.cpp` counts the visited versions on a primary, a follower, and a follower
that restarted from a checkpoint. It allows 1,000; without the pointers, they are about 60,000 to 100,000. Its third test checks the rows after
each of many rollbacks to savepoints. `RollsBackCommandsThatWriteAKeyBeforeAndAfterNestedCommands` hangs without the rule on ids.
`TransactionEndTest` in `transaction_table_test.cpp` counts the write sets that one step changes, and compares deferred changes with immediate ones
under random operations and captures. `LongTransactionTest` fails if a worker reads an outdated state.
