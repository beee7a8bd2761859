# A unique index reads an abbreviation in a column by the defaults

This bug is open.

**Found by** a comparison with PostgreSQL 18.

**How it shows.** In `Asia/Shanghai`, a unique index on `date_trunc('day', departure, zone)` takes `CST` for Chicago's time. It rejects departures on two days, and admits two on one day.

**Cause.** [Only a constant abbreviation](stored-expressions-ignore-session-zone.md) makes an index follow the writer's session, so that queries can still use a key with a zone column.

**A failed attempt.** 134af5dc set the same flag for a zone column, and hid that key from queries. An independent tester (a model) then stored identical rows under such an index:
a shard move, `ADD PRIMARY KEY` and an enum's `RENAME VALUE` compute the keys again, in the zone of their own session. A row with `WIB` could not be deleted from `UTC`,
and deleting 1,000 of 100,000 rows from there took 2.5 s instead of 4 ms. The attempt also cost every such index its use in queries, so it is undone.
A fix must carry the stored keys through rewrites and moves.

**The same for constants.** An index on a constant abbreviation has that flag, and so a rewrite from another zone changes its keys too. That is kept, because such an index was wrong without any rewrite before.

**Tests.** The cases `abbreviation_in_a_column` and `abbreviation_after_a_rewrite` of `test_known_differences.py` are expected failures.
