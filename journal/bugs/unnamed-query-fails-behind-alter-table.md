# An unnamed query of all pairs fails behind ALTER TABLE

**Found by** an independent tester (a model).

**How it shows.** An autocommit `SELECT *` without a shard key, sent as Parse, Bind, Execute and Sync, waits for an `ALTER TABLE ... ADD COLUMN`, and then fails with 0A000, "cached plan must not change result type".

**Cause.** Parse takes no lock for a sole query, and promises the columns of its snapshot. The execution needs other pairs, drops that snapshot, and starts again with locks.

**Fix.** None yet, and none was tried. Parse could lock the tables if its analysis showed that the query needs several pairs.

**Test.** `test_unnamed_query_of_all_pairs_waits_for_a_new_column`, an expected failure.
