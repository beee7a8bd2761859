# After a rename and a forced promotion, the replaced primary renewed its lease from an absent record

**Found by** an independent tester of the failover fixes (a model).

**How it showed.** Both members were cut off, the pair was renamed, and the spare was promoted. When the members reached etcd again, they acknowledged commits that were then lost.

**Cause.** They read the key of the former name, which was absent and so showed no promotion. Any answer of etcd renewed the lease.

**Fix.** For a node that has seen a record, a read that finds none counts as unanswered.

**Cost.** If etcd has lost its data, a pair with a spare replies only while it hears every spare.

**Test.** `PromotionFenceTest.AbsentRecordRenewsNoLease`.

A further tester (a model) measured the cost: with etcd's data lost, a restart of the spare stopped the replies after 2.5 s, and ended all sessions after 30 s, in 4 of 4 runs.
The fix stays, because lost commits are worse. [An attempt to remove that cost](empty-etcd-stops-pair.md) failed.
