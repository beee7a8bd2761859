# A cursor with `random()` and a small LIMIT stored a whole hash table

**Found by** an independent tester of the SQL fixes (a model). It was a regression of [the pause of volatile queries](volatile-outputs-of-unfetched-rows.md).

**How it showed.** With a 40 MB table and `total_memory_limit = 400MB`, the ninth open cursor for
`SELECT ..., gen_random_uuid() FROM bookings LEFT JOIN notes USING (code) LIMIT 100` failed with 53200.

**Cause.** Any volatile function made the query pause, and a paused hash join stores a large table in the session from its second fetch on.

**Fix.** `random`, the UUID generators and `clock_timestamp` have no side effect to defer, so they cause no pause.

**Cost.** As in the releases, such a cursor computes its rows, and so reads the clock, at its first fetch.

**Cursors with row locks or a side effect** still stored the table. Once a table that is built again [kept its settings](cursor-recomputes-with-later-settings.md),
storing it only saved time. So a fetch now stores it only while at most a quarter of `total_memory_limit` is used, and otherwise each fetch builds it again.
That was measured earlier at [100 to 270 ms for 200,000 rows](cursor-locked-rows-below-joins.md).

**Test.** `tests/fault/test_cursor_memory.py`.
