# An idle transaction keeps an abandoned pair answering queries

**Found by** an independent tester (a model), as a gap in [the fence](abandoned-pair-commits.md).

**How it shows.** The gateway has no etcd, and a transaction that has written is idle on the pair during `holdfast_abandon_pair`. Until it ends, queries with a key of that pair return the abandoned rows and miss later commits. Writes wait, and fail with 40000.

**Cause.** `adopt_abandonment` waits for the shard locks, and nothing ends their holders. Queries ignore `AbandonmentGate::is_abandoned`, which only the write thread may read.

**Fix.** None yet, and none was tried. The pair could roll back the holders before it stores the map.

**Test.** `test_idle_transaction_does_not_prolong_stale_reads`, an expected failure.
