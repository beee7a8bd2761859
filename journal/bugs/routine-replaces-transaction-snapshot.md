# A routine's LOCK TABLE or DDL replaced a REPEATABLE READ snapshot

**Found by** an independent tester (a model).

**How it showed.** In its transaction's first statement, a function read a balance, locked another table, and overwrote a concurrent
commit without 40001.

**Cause.** The first statement owns the snapshot until it ends, so that it can refresh it after waiting for its table locks. `NestedView`
passed that ownership on to a volatile routine, whose DDL refreshes the snapshot too.

**Fix.** Only a view that takes a snapshot for each statement owns one. `mirror_snapshot` used ownership to mean "not yet the transaction's",
and now tests that itself.

That was incomplete, as another independent tester (a model) showed: the calling `ALTER TABLE` refreshed the snapshot after its default's function
had read. The call of any routine that is not immutable now fixes a transaction's snapshot, unless the statement is DDL and the whole transaction.

A wrong guess: that `CREATE TABLE AS` refreshes the snapshot after its query. A test of that passed without any change.

**Test.** `tests/sql/test_routine_snapshots.py`.
