# A move of shards hid rows from SKIP LOCKED, and failed an INSERT's deferred trigger

**Found by** two independent testers (models).

**How it showed.** During a rebalance, `SKIP LOCKED` without a shard key omitted free rows, and `NOWAIT` failed. An `INSERT` that had waited for the move of its shard got 0A000 at `COMMIT`.

**Cause.** Neither locked its shards before it ran. The query met the move's row locks. The `INSERT` forwarded its row to the new owner, and left the trigger's event behind.

**Fix.** Such a query takes a shared lock on all shards. An `INSERT` locks the shard of its first row like any key, and so follows it.

**Cost.** A move waits for the open transactions that have run such a query, as it does for other reads of all pairs.

**Test.** `tests/distributed/test_statements_behind_moves.py`.
