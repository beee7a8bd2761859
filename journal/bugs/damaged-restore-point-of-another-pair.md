# One pair's damaged restore point failed `--target-name` for all

**Found by** an independent tester (a model).

**How it showed.** With one damaged `points` object in an archive, no pair of a distributed database could be restored by name.

**Cause.** The restore reads the other pairs' points, to find a name that is ambiguous, and passed on their errors.

**Fix.** It skips the points of a pair with such damage. In the restore of a database, that pair takes the point's time from the others.

**Test.** `test_damaged_restore_point_of_another_pair_is_ignored`.
