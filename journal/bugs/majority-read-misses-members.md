# The majority read for a lease ignored a member with a late name, and failed on a lagging one

**Found by** an independent tester of the failover fixes (a model), the second case by reading.

**How it showed.** The nodes started while one name in `etcd_endpoints` did not resolve. Much later the spare's machine failed with etcd's leader, and replies stopped for 4.6 s of a
7 s election, although two members answered local reads.

**Causes.** [Such a name](unresolved-etcd-endpoint.md) was skipped for the life of the process, because it might be a second name of another endpoint. And the read stopped at the first
majority of answers, so one member that lagged since the pair's creation or rename voided it.

**Fix.** Every endpoint is read. An answer counts if it has the pair's record and a `member_id` that no counted answer has. That also covers two addresses of one member.

**Safety.** The lease still needs the record from a majority of distinct members. Any majority has a member whose log has the promotion, and a rename before it. That member returns
the promotion, or does not count.

**Cost.** None was measured.

**Tests.** `EtcdMajorityTest`, and `CountsNoMemberTwiceUnderALateName`.
