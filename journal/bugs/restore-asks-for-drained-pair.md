# A restore asked for a pair that had been drained

**Found by** reading.

**How it showed.** The first pair had lost the removal of another in a forced promotion, and was backed up before its repair. `database create --restored` then failed without the data of the removed pair.

**Cause.** The command took the list of pairs from the first pair's shard map alone.

**Fix.** If that map has an absent pair, the command uses the latest map of any pair. The first pair still refuses to join with fewer pairs unless it was unverified, and then refuses statements until its repair.

**Test.** `test_pair_that_has_lost_a_removal_joins_after_a_restore[0]`.
