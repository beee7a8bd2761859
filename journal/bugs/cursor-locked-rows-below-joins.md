# A cursor locked all rows at its first fetch if a join, a UNION or a LIMIT kept it from pausing

**Found by** the author of [cursor-locked-unfetched-rows.md](cursor-locked-unfetched-rows.md) (a model), as what that fix left open.

**How it showed.** After `FETCH 1` of `SELECT ... FROM (SELECT ... FOR UPDATE SKIP LOCKED) free JOIN ...`, the next buyer found no seat. The same
held for `UNION ALL`, a filtered `WITH` query, a volatile or locking subquery, and a join under `LIMIT` that was serializable or had over 1 MB of rows.

**Cause.** A query could resume only at its topmost lock operator, with nothing but filters, projections and one `LIMIT` above it.

**Fix.** Scans, joins, `UNION ALL`, limits and row locks save their state, together with the slots and the results of unrepeatable subqueries.
Other operators get a spool of their remaining rows. The state fits only the same plan, so the position records the table sizes and indexes
from which that was chosen, and a hash of its nodes. The planner avoids hashing a locking subquery unless the other input has over 10,000 rows.

A serializable `SKIP LOCKED` has no snapshot between fetches, so a scan that resumes by key could meet a returned row again under a newer
index key. A fetch that has loaded a newer version therefore spools the rest of that input.

| Option | Why not |
|---|---|
| Keep the executor alive, and replay a log of its lock decisions after a takeover | Two mechanisms, and scanners refer to the request's `DataAccess` |
| Keep the candidates, and fix the join order by the syntax | Changes the plans and the locks of queries that never pause, and misses `LATERAL` |
| Skip a row that changed during a serializable fetch | After a wait, free seats would look sold out |

The first version built a hash table or a large subquery again in each fetch. An independent tester (a model) measured 100 to 270 ms for each
`FETCH 1` with 200,000 such rows. Now the second fetch stores a hash table of 4,096 rows or more in 256 partitions, of which later ones load those
that they probe, and the rows that a large subquery filters are spooled unless there is a `LIMIT`. The same fetches then took 0.2 to 0.7 ms (median of 11, busy machine).

**Cost.** Each pause mirrors the current row once more, a stored hash table counts toward the session's memory, and a fetch plans its query again
once the cached plan has other statistics.
[transactions.md](../../docs/transactions.md#what-is-locked) lists the plans that still cannot pause.

**Tests.** `test_generated_cursors.py`, `test_paused_queries_match_postgres` and `paused_operators.txt`. The queries of
`FailsALockingCursorWhoseOtherRowsDependOnAWrittenRow` can now pause, so it adds a volatile `WITH` query to them.
