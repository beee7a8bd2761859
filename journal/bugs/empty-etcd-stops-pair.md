# Open: after etcd has lost its data, a failure or restart of the spare stops the pair

**Found by** an independent tester of [an earlier fix](absent-record-renews-lease.md) (a model).

**How it shows.** etcd starts with an empty data directory, and the spare restarts. Replies stop after 2.5 s, and the sessions end after 30 s. The status said "without etcd", although etcd
answered. Each node read the absent record 16 times a second.

**Cause.** An absent record renews no lease, because a rename may have moved it and a promotion to another key.

**What is fixed.** An absent record ends a check, and no longer hides that a node needs an operator. The status and the log name the record.

**Failed attempt.** Commit 64d0d92 let an etcd without any pair's record extend a lease that had not expired. A promoted node serves only 3 s after its promotion was written, so within one etcd cluster
some record exists throughout every earlier lease. But that assumes one cluster. Another tester (a model) let one member start empty as a cluster of its own, which a single failed command of
[its replacement](etcd-member-after-forced-cluster.md) did. The cut-off pair extended its lease from that member while the others held the promotion, and two primaries acknowledged commits.
So the rule was removed.

**Why it is not fixed.** An empty etcd cannot show that no other etcd has the pair's record. The cluster id does not tell, because etcd derives it from the initial members and token.
The stop takes two faults and loses nothing.

**Tests.** The first two tests of `tests/fault/test_absent_record.py` are expected to fail. `PromotionFenceTest.AbsentRecordRenewsNoLease` guards the rule.
