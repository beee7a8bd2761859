# After a restore, each new subscription was silently disabled

**Found by** an independent tester (a model).

**How it showed.** `CREATE SUBSCRIPTION` created its slot and succeeded, but the catalog showed it disabled and without a slot.

**Cause.** A new definition had `history_count` 0, which marks one from before the restore.

**Fix.** `store_subscriptions()` sets the count of every definition.

**Test.** `test_restored_pair_runs_a_new_subscription`.
