# A cursor that looked up a locking WITH query returned a row that its transaction had changed

**Found by** an independent tester of the cursor fixes (a model).

**How it showed.** With `(SELECT … FROM free WHERE free.id = request.id LIMIT 1)` on a `WITH` query that has `FOR UPDATE`, the first fetch locked all rows. A later one
reported a seat as free that the transaction had taken since.

**Cause.** The planner answers such a lookup from a hash table. A resumed query could not build that table again without locking again, so it did not pause.

**Fix.** In a SELECT that locks rows, a locking `WITH` query is not hashed for a subquery.

**Cost.** Each lookup scans the buffered rows, also outside a cursor, so the time is the product of the two row counts. Not timed.

**Still open.** A volatile `WITH` query is still hashed. So is a locking one that a join reads on both sides, which is an expected failure in `tests/sql/test_known_differences.py`.

**Test.** `tests/sql/scripts/cursor_lookups.sql`.
