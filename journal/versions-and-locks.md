# Row versions, rollback and locks

## Problem

Rollback of a million rows and release of a million locks must not stall the engine, followers must
reach the same state, and a bulk insert must not need memory per row.

## Finding a row's versions

| option | cost |
|---|---|
| An in-memory ordered map from key to version chain | Nothing on disk, but every scan merges two structures, and an insert needs an entry |
| A write-set id in each tree entry (chosen) | 1 to 5 bytes an entry. An id below the oldest live one is visible after one comparison, and an insert needs no undo to be invisible |

Secondary index entries and catalog rows are versioned in the same way as rows. An index scan then
needs no visit to the row to decide visibility, and DDL is transactional with no code of its own.

## Rollback writes no compensation records

ARIES logs each undone change, which doubles the stream for a large rollback and keeps locks until
the end. Here a rollback is one record that marks write sets; readers and writers skip marked
versions, and each node restores the entries in the background. Locks are released the same way:
the owner's generation ends, and index entries of an ended generation are ignored until removed.

The first sketch cleaned one write set at a time. That is wrong when two commands of a transaction
wrote the same key: forgetting the earlier set first makes its version look committed. It is also
quadratic for COPY, whose pieces each span a whole secondary index. A rollback is therefore cleaned
as one batch, with one scan per tree.

## A repeated statement keeps its implicit locks

At first a new primary simply rolled back an unfinished statement. That also dropped the implicit
locks of its inserts: a waiter for one of those keys could run first and take it, and a reader that
held a range over it would deadlock with the repeated insert. Converting them to explicit locks
would put conflicting locks into the table. Instead the write sets become *reserved* until the
statement ends: undone for every reader, yet still blocking other transactions.

## The primary decides when to purge

A statement's own snapshot is not mirrored, but becomes part of a cursor if the result pauses. A
follower that purged by its own knowledge could by then have dropped the versions. So the purge
horizon is a record, and followers track no snapshots until they take over.

## Queue order and upgrades

Strict FIFO deadlocks when a reader upgrades behind a queued writer. Special-casing upgrades misses
the same shape with ranges, or with a third waiter in between. Instead the deadlock search separates
edges to holders from edges to earlier waiters, as PostgreSQL's does. A cycle that needs an edge of
the second kind lets that waiter pass the queue; only a cycle of holders is an error.

Under two-phase locking, locks stay after ROLLBACK TO SAVEPOINT, as in InnoDB, because the client has
already seen what they protect. The other levels release them; see `isolation-checks.md`.

## Two faults of implicit locks

The independent check found both; neither the simulator nor the unit tests had a workload for them.

- **A rolled-back insert forgot that its key was absent.** `INSERT ... RETURNING` tells the client so,
  but ROLLBACK TO SAVEPOINT removed the entry and with it the only lock. A serializable transaction
  now keeps such write sets reserved until it ends.
- **Waiters for a writer had no order.** They all waited for the writer's transaction lock, woke
  together and raced. The race usually kept their order, but a takeover resumes sessions by id: one
  of 1,015 waiters was overtaken. The first waiter now makes the writer's lock explicit, and all queue
  on the key for a *turn* that lasts one step. A lock for the whole transaction would have made
  `ON CONFLICT DO NOTHING` block and deadlock where PostgreSQL does not.

## A reader that waits for an inserter

A serializable scan locked its range, met an uncommitted row and waited for its inserter. The
inserter's next insert or scan in that range then closed a cycle, although the reader had returned
nothing yet. With an explicit lock on the row, the reader would only have been queued.

| option | verdict |
|---|---|
| Give back the unread part of the range | The inserter's scan still conflicts with the part that was read |
| Release the lock, wait, and run the statement again | The reader loses its position, and starves under a stream of inserts |
| Index every uncommitted insert | Memory for each row of a bulk insert |
| Queue first, search the range for writers, give each one explicit lock, then ask for the grant (chosen) | A second pass over the range |

The reader is queued during the search because the search suspends, and an insert behind it must not
stay implicit. Such an inactive waiter already existed, for takeovers. The second pass is skipped
unless another transaction has inserted or erased a key in the tree, which 64 counters track; the
booking workload's ranges are in a table without inserts. Its cost where it does run is not measured.

The first sketch granted the writer's lock regardless of waiters. That adds an edge from a waiter
whose deadlock search has already run, so a cycle could go unnoticed. The grant is refused unless
each such waiter already waits for that writer; the reader then waits in the old way.
`lock-queues.md` narrows that refusal.

Write sets now record their savepoint number. Before, a lock that was made explicit had the highest
number, and any ROLLBACK TO SAVEPOINT of the writer would have let the reader in.

## The memory and the release of 3 million locks

`bench/memory`, one run each on a busy 32-core virtual machine, with `bigint` keys locked in random
order. The targets were 64 bytes a lock and 16 KB an idle session. Both were met with no change.

| resident bytes | primary | standby | gateway |
|---|---|---|---|
| Per point lock, one transaction | 50.4 | 50.2 | 0 |
| Per point lock, 1,000 transactions | 56.0 | 56.9 | 0 |
| Per idle session with one prepared statement, of 10,000 | 4,196 | 3,696 | 486 |

Each further byte of a key adds a byte to its lock. Kernel memory for sockets is not counted, and huge
pages make the session figures uncertain by some hundred bytes.

A release was believed to take constant time, because it only ends a generation. But a waiter for a
wide range is reconsidered in that same step, and its search walked over every released entry.
`lock_release_benchmark` gives the longest release, in CPU time of the engine thread:

| transactions that share the locks | before | private index | and deferred waiters, three runs | longest cleanup step after both |
|---|---|---|---|---|
| 1 | 100 ms | 114 us | 42 to 44 us | 288 to 338 us |
| 100 | 104 ms | 109 ms | 63 to 83 us | 254 to 361 us |
| 16,000 | 105 ms | 134 ms | 71 to 93 us | 230 to 264 us |

- **Private index.** A group's locks beyond the first 4,096 go into an index of its own, which a release
  unlinks and another thread frees. That also saves about 3 s of erasing on the engine thread. Every
  search visits every such index, so there are at most 8.
- **Deferred waiters.** A search that passes 2,048 released entries stops, and its waiter keeps its
  position until the cleanup has caught up. It then waits about 3 s instead of stopping every other
  session for 100 ms.

With glibc's allocator, single cleanup steps took 2 to 3 ms; the benchmark now links jemalloc, as the
program does. The 99th percentile of 45,000 cleanup steps is 100 to 124 us.

Two searches are still unbounded: the deadlock search of a range request visits every *held* lock of
other small transactions in its range, and a follower that discards its state frees its locks at once.
