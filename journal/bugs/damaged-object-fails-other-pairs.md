# One damaged object failed the restore of every pair at its URL

**Found by** an independent tester (a model).

**How it showed.** With the newest log object of one pair truncated, `--source` of another pair failed and named that object.

**Cause.** The list of pairs reads each one's name from its newest object.

**Fix.** It falls back to the 15 objects before that. Skipping the pair was rejected, because a name could then select an older pair of that name.

**Test.** `test_damaged_object_fails_only_the_restore_of_its_pair`.
