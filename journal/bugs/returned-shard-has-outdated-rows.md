# A pair that had lost a shard's move and its return served outdated rows

**Found by** an independent tester (a model).

**How it showed.** A shard moved away, a transfer committed on its new pair alone, and the shard moved back. After a forced promotion and `holdfast_repair_pair`, the sum of the rows was wrong, and no error had mentioned rows.

**Cause.** The comparison saw only the two final maps, in which the shard had one owner.

**Fix.** With each change of the map, every pair stores the latest versions in which each pair has gained and given up a shard. If both are later than the promoted pair's map, it reports a loss that an administrator must accept.

**Rejected.** A version for each range of shards is exact, but the ranges would never merge again.

**Cost.** One more catalog entry. A lost move out and a lost move in of different shards are reported too. Moves by earlier releases are not recorded.

**Test.** `test_shard_that_has_left_and_returned_is_reported`.
