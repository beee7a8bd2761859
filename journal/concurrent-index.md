# Building an index beside writers

`CREATE INDEX CONCURRENTLY` was a plain build, and blocked a table's writers for seconds.

| option | verdict |
|---|---|
| PostgreSQL's way: commit an index that writers maintain, fill it, then commit it as valid | A statement would commit three times, but a takeover restarts it as one step. It also needs an invalid state in the stored catalog and in every user of an index |
| Writers append to a side log | A cost in every write, and another mirrored structure |
| Build from a snapshot, and find later changes in the undo that this snapshot retains (chosen) | One transaction, no change to writers or formats |

The last changes are applied under a SHARE lock. A queued request for it would block new writers for as long as the oldest one
stays open, so the build leaves the queue after 20 ms and tries again. Each failure lengthens the next attempt by half, or writers
whose transactions always overlap would starve it. An attempt does not wait at all while a transaction that blocked an earlier one
is open, or one idle transaction would make the pauses grow without bound.

That is the price against PostgreSQL: where long writing transactions always overlap, new writers pause for about as long as one
of them lasts.

Four clients updated random rows of 5 million, on a machine with a load average above 50 on 32 cores:

| beside them | took, s | their longest statement, ms |
|---|---|---|
| Nothing | 4 | 29 |
| A plain build | 3.0 | 3,011 |
| A concurrent build | 4.2, 3.6, 3.8 | 81, 63, 22 |
| The same with a SIGKILL of the primary | 6.2 | 37 |
| Raising a `numeric`'s precision, which changes only the catalog | 0.017 | 16 |

At REPEATABLE READ the build stayed a plain one, since later queries on that snapshot would find rows in the index that the table
lacks. That also blocked writers, for 6 s, where the level was only the session's default. A build that is its whole transaction
has no later query, so it now uses statement snapshots.

A profile of three later builds, which stalled writers for 10 to 27 ms, showed no long step. The 81 ms above were probably the machine's load.

## Without pauses

Bookings always overlap, so beside transactions of 2 to 4 s those pauses raised their p99 to 1.2 s, and a concurrent drop to 0.8 s.

| option | verdict |
|---|---|
| Writers maintain the uncommitted index | They would wait for the build's own entries, which are locked like any write. |
| The build writes the open transactions' entries into their write sets | A statement that waits for a row continues with its old plan afterwards. |
| **Open writers catch up themselves** (`txn/index_build_gate.h`) | Chosen. The index is right for everyone else as long as each of them adds its rows before its commit record. |

The catch-up compares every version in the transaction's undo with the index, so it can be repeated after a savepoint or a takeover, and needs no
state but a mark, which is a lock. Only commits wait, for two syncs and the last round.

A drop needs less. A snapshot keeps the dropped tree alive, so only two-phase locking could read an index that nobody maintains. Its plans now lock
the indexes that they scan, as PostgreSQL's do, and the drop locks only the index. A statement that outlasts the drop skips its writes to the tree.
