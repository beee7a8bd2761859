# A locking cursor locked all remaining rows at once if it could not keep a buffer across a pause

**Found by** independent testers of the cursor fixes (models), as what [earlier](cursor-hashed-locking-with-query.md) [fixes](cursor-locked-rows-below-windows.md) left open.

**How it showed.** After FETCH, UPDATE, FETCH, the cursor reported a seat as free that its transaction had taken. It needed a self-join of a locking `WITH` query, a lookup into one that
is volatile, locks indirectly or is read by a portal, or a `WITH` query, window or volatile subquery with over 64 KiB.

**Cause.** A pause had two ways to keep a buffer: copy it into each saved state, up to 64 KiB, or compute it again, if it has no effects. With any other buffer the query did not pause,
but ran to its end. The hash table of a lookup also read its whole input, which PostgreSQL's rescans do not.

**Fix.** Such a buffer is stored once, in spools that later fetches keep.

- The rows of a `WITH` query or a window are stored in segments of 64 KiB. A fetch loads the segments that it reads.
- A large subquery result is one spool, and a hash table uses the partitions that large tables had already.
- For a lookup or a join without keys, the hash table of a locking or volatile `WITH` query is lazy: a probe reads further rows only after the buffered matches. It has the effects of a
  nested loop, so it is only a cache, and a later fetch starts it again. The finalizer decides this by the effects of the plan, not by the syntax.
- A hash table that a correlated or lateral subquery reuses is one spool, because the join may be idle at the pause.
- `DISTINCT` over rows with effects stores its remaining rows even under a `LIMIT`, because PostgreSQL reads them all.

**Wrong guesses.** A test expected a running aggregate to read no row ahead in PostgreSQL. It reads one, and Holdfast none.
The first version built the hash table of a subquery again in each fetch, with other values of `nextval`, and its lookup of NULL read no rows. It passed all tests. A reviewer (a model) compared
1,000 generated cursors with PostgreSQL and the program before the fix, and 54 had become wrong.

**What remains.** A recursive query, a window with keys, a right or full hash join and a set-returning function cannot save their state. Under a `LIMIT` or in a `WITH` query their
remaining rows may be infinite or never be needed, so with effects or over 1 MB of them the query still runs to its end. Each stored row now names all table rows that were locked
while it was computed, and its fetch fails with 0A000 instead of returning old values if the transaction has written one since (`tests/sql/test_known_differences.py`).

**Cost.** The stored buffers count toward the session's memory, in place of the stored result. Each fetch loads a large volatile subquery result again, and accumulates a running
aggregate again from its first row, so many small fetches of those take time quadratic in the rows.

**Tests.** `tests/sql/scripts/cursor_lookups.sql` and `test_generated_cursors.py`. `FailsALockingCursorWhoseOtherRowsDependOnAWrittenRow` needs a query that cannot pause, so its
`WITH` query is now recursive.
