# After etcd had lost its data, a failure or restart of the spare stopped the pair

**Found by** an independent tester of [an earlier fix](absent-record-renews-lease.md) (a model). No release had it.

**How it showed.** etcd started with an empty data directory, and the spare restarted. Replies stopped after 2.5 s, and the sessions ended after 30 s. The status said "without etcd", although etcd
answered. Each node read the absent record 16 times a second.

**Cause.** An absent record renewed no lease, because a rename may have moved it and a promotion to another key.

**Fix.** While little of its lease is left, a member asks whether etcd has any pair's record. If it has none, and the lease has not expired when the answer arrives, the lease is renewed.
That read has its own client, because the others refuse an etcd whose `raft_term` has decreased. An absent record now ends a check, and no longer hides that a node needs an operator.
The status and the log name the record.

**Safety.** Suppose that a promotion is written at time T. Every lease from before it ends by T + 2.5 s. The promoted node serves only after a compare-and-swap of that record at T + 3 s or later,
and a rename moves the record in one transaction. So if the node ever serves, etcd has a record throughout those leases, and no read extends them. Like the lease itself, this assumes one etcd cluster.

| other option | why not |
|---|---|
| An empty etcd also starts a lease | The lost data may have had a promotion whose node serves. |
| Search all records for the pair's data id | It would read the whole fleet's records from an etcd that is already slow. Not built. |

**What remains.** The pair holds its replies if its lease expires before the empty etcd answers, or if it lacks its spare once another pair has a record again.
`test_pair_whose_lease_has_expired_resumes_with_an_emptied_etcd` is expected to fail.

**Cost.** One more thread in each node, and up to four small reads a second in a member that reaches neither its record nor its spare.

**Tests.** `tests/fault/test_absent_record.py`, and the tests of `PromotionFenceTest` with an empty etcd or an absent record.
