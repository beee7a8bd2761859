# A cursor with `random()` and a small LIMIT stored a whole hash table

**Found by** an independent tester of the SQL fixes (a model). It was a regression of [the pause of volatile queries](volatile-outputs-of-unfetched-rows.md).

**How it showed.** With a 40 MB table and `total_memory_limit = 400MB`, the ninth open cursor for
`SELECT ..., gen_random_uuid() FROM bookings LEFT JOIN notes USING (code) LIMIT 100` failed with 53200.

**Cause.** Any volatile function made the query pause, and a paused hash join stores a large table in the session from its second fetch on.

**Fix.** `random`, the UUID generators and `clock_timestamp` have no side effect to defer, so they cause no pause.

**Cost.** As in the releases, such a cursor computes its rows, and so reads the clock, at its first fetch.

**Still open.** A cursor with row locks or a side effect, such as `nextval`, stores the table even if few rows remain. Building it again in each
fetch would save the memory, but would take that fetch's settings and repeat the work, so that was not done.

**Test.** `tests/fault/test_cursor_memory.py`, with an expected failure for `nextval`.
