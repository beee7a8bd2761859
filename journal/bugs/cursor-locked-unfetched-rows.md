# A cursor over a sort or a join locked rows that it had not returned

**Found by** independent testers (models) of clients and of isolation.

**How it showed.** One buyer fetched one seat of `SELECT ... ORDER BY price FOR UPDATE SKIP LOCKED`, through a cursor or asyncpg's row
limit, and the next buyer found none of the other 99. At SERIALIZABLE, such a query above a join returned a row twice if its index entry
moved ahead during a wait. The generated schedules showed more effects: waits and 40001 for rows that were never fetched.

**Cause.** Operators cannot be mirrored, so a plan that cannot resume by key ran to its end in the first step, and stored rows that it had
locked. The serializable scan read the latest entries, and only a scan that locks its own rows tested whether an entry had moved.

**Fix.** When a fetch with a row limit is complete, the plan stores the remaining *input* of its lock operator in the session's row chunks.
A later fetch runs only that operator, its recheck and the outputs, on any primary. A serializable `SKIP LOCKED` below that operator reads
a snapshot.

| Option | Why not |
|---|---|
| Run the query again for each fetch, and skip the rows seen | Quadratic, and the plan or the snapshot may differ |
| Release the locks of unfetched rows | Others would have skipped those rows or waited for them by then |
| Store candidates for every result that fills a reply | A large result under `LIMIT` would compute all of its input |

**Cost.** A stored candidate also has the columns that the recheck reads. Under `LIMIT`, the first fetch reads up to 1 MB of input ahead,
or all that a sort holds. Nothing was timed. [cursor-locked-rows-below-joins.md](cursor-locked-rows-below-joins.md) extends this to other plans.

**Tests.** `partial_fetches.txt`, `large_locking_cursors.txt` and `KeyReuseTest`. `FailsALockingCursorWhoseOtherRowsDependOnAWrittenRow`
expected 0A000 of a sort under `LIMIT`, which now gives PostgreSQL's rows, so it uses a serializable join instead.
