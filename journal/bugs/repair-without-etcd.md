# While etcd was down, a repair made a member give up its role

**Found by** an independent tester of failover (a model).

**How it showed.** Background verification found a damaged page on the standby, which no statement needed. The standby ended its incarnation
and could not be evicted. No reply left, and the sessions ended after 31 s.

**Cause.** The repair waited for the pair to be in sync, but not for etcd.

**Fix.** A member first makes the check that precedes every role change. The periodic probe would not do, because it reports an outage up to
6 s late.

**Cost.** The damage stays until etcd returns.

**Test.** `test_repair_of_a_member_waits_for_etcd`.
