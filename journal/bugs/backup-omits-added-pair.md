# `backup --database` lacked a pair that was added while it ran

**Found by** an independent tester (a model).

**How it showed.** It exited with 0, without the rows that had moved there, and no restore accepted its files.

**Cause.** It listed the pairs once, from the fleet directory.

**Fix.** It takes them from the shard map, reads that again around its end time, and starts again if the active pairs have changed.

**Test.** `test_backup_has_a_pair_that_was_added_while_it_ran`.
