# A restore to the middle of an addition or of a repair could not continue

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| After a restore to a time during `add-pair`, that command always asked to be repeated. | It compared the restored pair's id with the former one in the shard map. | It skips that comparison if the directory already lists the pair. |
| A pair that had lost another's removal in a forced promotion, and was not repaired yet, could not join the restored database. | It demanded every pair of its outdated shard map. | A pair that was unverified before the restore joins with any list, and its comparison then asks for the repair. |

**What remains**, by reading. If that pair is the first, `database create --restored` takes the list of pairs from its map, and so asks for the removed pair too.

**Tests.** `test_unfinished_addition_can_be_repeated_after_a_restore`, `test_pair_that_has_lost_a_removal_joins_after_a_restore`.
