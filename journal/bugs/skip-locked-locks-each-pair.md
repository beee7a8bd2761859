# LIMIT with SKIP LOCKED locked rows on every pair

**Found by** an independent tester (a model).

**How it showed.** Of three workers with `LIMIT 1 FOR UPDATE SKIP LOCKED` and three jobs, the first got one job, and the others none.

**Cause.** Each pair applied the locking clause with the whole `LIMIT`, and the rows that the merge dropped stayed locked.

**Fix.** The pairs first send their candidates, and release those locks in the same call. The origin counts how many of each pair it would return, and each pair then locks that many.
If one finds fewer, the search repeats. Releasing the surplus after the merge would hide free rows from other workers for a round trip.

With a subquery, a view, a volatile sort key or a join off the shard key, a pair cannot apply the `LIMIT`, and used to lock every matching row. The candidates now carry their keys, and the pairs lock the chosen ones.
`OFFSET` adds to the `LIMIT`, and the query may be a CTE or an uncorrelated subquery. The search repeats only if fewer rows come back: comparing the keys would never end for an order with ties.

A query that cannot run alone (volatile, correlated, reading a CTE, one of several, or in a `CASE`) is *traced*: the origin runs the whole statement on the candidates, records the rows that leave each such query, and undoes that run.
The pairs lock those rows, and the origin verifies that they are unchanged. A condition on the clock or `random()` keeps its result; evaluating it again would reject some of the locked rows in every round.

`WHERE id IN (SELECT id ... SKIP LOCKED)` also read the whole table with shared locks, and so waited for the skipped rows. A use of the table whose primary key equals a claimed row's now reads only those rows.

A condition that fails, as by a division by zero, used to fail the statement even in a `CASE` branch that is not taken. The error now follows that pair's candidates, and only a trace that reads so far raises it.

**Still open.** Every matching row is locked if a routine in the condition writes, gives another result the second time or belongs to a cursor, or if a volatile function elsewhere could change which queries run.
Ignoring a routine's second result would return rows that it has refused, and evaluating it only for the locked rows would lose its writes for the others.
Any other use of the table takes the shared locks of `SERIALIZABLE`, as on one pair.

**Failed attempts.** Each was built, made its expected failures pass, and gave another wrong answer.

| attempt | result |
|---|---|
| Keep a routine's result from the trace, and do not call it again | A routine that inserts lost the rows of all 300 rejected candidates. |
| The same, unless the trace has written | A routine's `set_config` was lost, because the trace is undone. A fix needs to know that the routine has no effect. |
| Release the shared locks of the table's other uses, like those of the candidates | Write skew at `SERIALIZABLE`: a claim counted no sold seat and wrote a flag, another transaction saw no flag and sold a seat, and both committed. |

**Cost.** One more round trip for such a query.

**Test.** `tests/distributed/test_job_queues.py`.
