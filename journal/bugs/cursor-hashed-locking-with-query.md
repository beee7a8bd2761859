# A cursor that looked up a locking WITH query returned a row that its transaction had changed

**Found by** an independent tester of the cursor fixes (a model).

**How it showed.** With `(SELECT … FROM free WHERE free.id = request.id LIMIT 1)` on a `WITH` query that has `FOR UPDATE`, the first fetch locked all rows. A later one
reported a seat as free that the transaction had taken since.

**Cause.** The planner answers such a lookup from a hash table. A resumed query could not build that table again without locking again, so it did not pause.

**Fix.** In a `DECLARE`, a locking `WITH` query is not hashed for a subquery. The first version did that in every locking SELECT, which a second tester (a model) measured at
3.3 to 4.6 s instead of 0.02 s for 10,000 rows on each side.

**Cost.** Each lookup of such a cursor scans the buffered rows, so its time is the product of the two row counts.

**Replaced.** This missed a volatile `WITH` query, one that locks only through another query, portals and joins. A [lazy hash table](cursor-cannot-keep-buffers.md) covers them, without that cost.

**Tests.** `tests/sql/scripts/cursor_lookups.sql`, and `test_a_locking_with_query_is_hashed_outside_a_cursor`.
