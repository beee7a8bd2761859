# LIMIT with SKIP LOCKED locked rows on every pair

**Found by** an independent tester (a model).

**How it showed.** Of three workers with `LIMIT 1 FOR UPDATE SKIP LOCKED` and three jobs, the first got one job, and the others none.

**Cause.** Each pair applied the locking clause with the whole `LIMIT`, and the rows that the merge dropped stayed locked.

**Fix.** The pairs first send their candidates, and release those locks in the same call. The origin counts how many of each pair it would return, and each pair then locks that many.
If one finds fewer, the search repeats. Releasing the surplus after the merge would hide free rows from other workers for a round trip.

With a subquery, a view, a volatile sort key or a join off the shard key, a pair cannot apply the `LIMIT`, and used to lock every matching row. The candidates now carry their keys, and the pairs lock the chosen ones.
`OFFSET` adds to the `LIMIT`, and the query may be a CTE or an uncorrelated subquery. The search repeats only if fewer rows come back: comparing the keys would never end for an order with ties.

**Still open.** A volatile condition runs after the rows are gathered, and could reject the locked rows in the last round. Such a query locks every row that meets its other conditions. So do a correlated one, and the second one of a statement.

**Cost.** One more round trip for such a query.

**Test.** `tests/distributed/test_job_queues.py`.
