# A removed pair failed a repeated drain-pair and a restore

**Found by** an independent tester (a model).

**How it showed.** `drain-pair` that was interrupted near its end could not be repeated. A restore that included a drained pair failed if another pair had been added since.

**Cause.** The directory forgets a removed pair's id, and did so before the command had waited for that pair's branches. A restored pair demanded the pairs of its own shard map, which on a removed pair is outdated.

**Fix.** The command waits for the branches first, and asks a pair that the directory does not list whether it has left. A removed pair joins with any list of pairs.

**Test.** `tests/distributed/test_restore_of_changed_pairs.py`.
