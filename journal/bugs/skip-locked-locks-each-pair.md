# LIMIT with SKIP LOCKED locked rows on every pair

**Found by** an independent tester (a model).

**How it showed.** Of three workers with `LIMIT 1 FOR UPDATE SKIP LOCKED` and three jobs, the first got one job, and the others none.

**Cause.** Each pair applied the locking clause with the whole `LIMIT`, and the rows that the merge dropped stayed locked.

**Fix.** The pairs first send their candidates, and release those locks in the same call. The origin counts how many of each pair it would return, and each pair then locks that many.
If one finds fewer, the search repeats. Releasing the surplus after the merge would hide free rows from other workers for a round trip.

**Still open.** With `OFFSET`, a subquery, a volatile sort key or a join off the shard key, the pairs get no `LIMIT`, and lock every matching row.

**Cost.** One more round trip for such a query.

**Test.** `tests/distributed/test_job_queues.py`.
