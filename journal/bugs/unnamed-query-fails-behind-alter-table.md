# An unnamed query of all pairs fails behind ALTER TABLE

**Found by** an independent tester (a model).

**How it shows.** An autocommit `SELECT *` without a shard key, sent as Parse, Bind, Execute and Sync, waits for an `ALTER TABLE ... ADD COLUMN`, and then fails with 0A000, "cached plan must not change result type".

**Cause.** Parse takes no lock for a sole query, and promises the columns of its snapshot. The execution needs other pairs, drops that snapshot, and starts again with locks.

**Fix.** If the query has no shard key, Parse waits for the DDL that is in progress on its tables, as it already did under `READ COMMITTED`. Without such DDL it still takes no lock.

**Still open.** DDL that reaches the pair between Parse and the execution's locks gives the same error. In one run of 12 s with three readers beside about 150 `ALTER TABLE`s, the count of 0A000 fell from 379 to 53, and that of 40P01 went from 187 to 169.
Closing that gap needs table locks in every such Parse, before those of the other pairs. That was not tried, because it would deadlock with DDL that starts on the first pair.

**Test.** `test_unnamed_query_of_all_pairs_waits_for_a_new_column`.
