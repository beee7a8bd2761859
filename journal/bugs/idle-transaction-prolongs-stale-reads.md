# An idle transaction kept an abandoned pair answering queries

**Found by** an independent tester (a model), as a gap in [the fence](abandoned-pair-commits.md).

**How it showed.** The gateway had no etcd, and a transaction that had written was idle on the pair during `holdfast_abandon_pair`. Until it ended, queries with a key of that pair returned the abandoned rows and missed later commits.

**Cause.** `adopt_abandonment` waited for the shard locks before it stored the new map, and nothing ends their holders.

**Fix.** The pair stores the map at once, and so redirects every later statement. Its gate instead stays closed until those holders have ended, also after a takeover, so none of them commits.
Ending their sessions was rejected: the application would lose its connection in place of a 40000.

**What remains.** Queries are not held between the abandonment and that commit, which needs a standby and an answer of the first pair.

**Test.** `tests/distributed/test_abandoned_pair_reads.py`.
