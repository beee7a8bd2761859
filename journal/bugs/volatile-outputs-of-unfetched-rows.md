# Volatile outputs ran for unfetched rows, and not for those that OFFSET skips

**Found by** an independent tester of clients (a model).

**How it showed.** `FETCH 2` of `SELECT pg_try_advisory_xact_lock(id) FROM jobs ORDER BY priority` took six locks. `SELECT nextval('s') ... OFFSET 3`
began at 1, where PostgreSQL begins at 4.

**Cause.** Only a query with row locks could pause above a sort or a join. Outputs are evaluated above the `LIMIT`.

**Fix.** A volatile `SELECT` pauses like [a locking one](cursor-locked-rows-below-joins.md), and the limit evaluates volatile outputs of skipped rows.
Other cursors still compute their rows at the first fetch, so an error of a later row can come early.

**Cost.** That of the pause, now also for volatile queries with a row limit. Not timed.

**Test.** `tests/sql/scripts/locking_cursors.sql`.
