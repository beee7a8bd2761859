# A cursor locked all rows at its first fetch below a window, or beside a WITH query that is read twice

**Found by** the author of [cursor-locked-rows-below-joins.md](cursor-locked-rows-below-joins.md) (a model), as what that fix left open.

**How it showed.** After `FETCH 1` of `SELECT row_number() OVER () FROM (SELECT ... FOR UPDATE SKIP LOCKED) free`, the next buyer found no seat. The same held for a locking or
volatile `WITH` query with two readers or a reader in a subquery, and for a set-returning call with a volatile argument under `LIMIT`.

**Cause.** The window operator read a whole partition before its first row. A `WITH` query could not save its operators, and computing it again would repeat its effects, so
the whole query could not pause.

**Fix.** Above row locks or volatile calls, a window without keys reads a row only once a function needs it, and a pause saves its rows and the evaluated arguments.
With only `row_number` and the ranks it keeps one row. A pause also saves the rows and operators of such a `WITH` query. It does so last, because the spools that it writes may read more of them.
Those spools restore all slots, so each `WITH` query keeps a copy of its own meanwhile.

The comparison with PostgreSQL showed one more cause. A query did not pause at all if its only effects were below a sort, an aggregate or a set-returning call,
although a nested loop or `UNION ALL` starts such an input only for a later row. The planner now counts those effects as deferred.

**A wrong guess.** The known issue also named `DISTINCT`, and a first version streamed it over an ordered subquery. PostgreSQL 15 turned out to lock all rows there,
even with that order, so the change was dropped.

**What remained.** Beyond 64 KiB the query computed its remaining rows at once, until [a later fix](cursor-cannot-keep-buffers.md).

**Cost.** Up to 64 KiB are mirrored for each such buffer and fetch. Not timed.

**Tests.** `tests/sql/scripts/lazy_cursor_inputs.sql` and `test_generated_cursors.py`.
`FailsALockingCursorWhoseOtherRowsDependOnAWrittenRow` needs a query that cannot pause, so its `WITH` query now has over 64 KiB.
