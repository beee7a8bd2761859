# `--target-name` failed on the archive of a drained pair

**Found by** an independent tester (a model).

**How it showed.** `cluster start --database --from-archive` restores every archived pair. It failed because one, which had left the database, lacked the later restore point.

**Cause.** Only the active pairs log a restore point.

**Fix.** Such a pair takes the point's time from the other sources. `archive restore` of that pair alone still fails, because nothing shows that the archive's other pairs belong to its database. The restored database does not need the pair.

**Test.** `test_restore_may_include_a_pair_that_left_before_an_addition`.
