# A stalled or slow disk beside a role change stopped the pair

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| The primary's disk stalled just before an eviction, and nothing was answered for as long as the stall lasted | The controller waited in the sync, before it noted the wait that makes it ask for a takeover | It notes the wait first, and asks at once after `disk_timeout` |
| The standby's disk stalled as a switchover began, and statements took 3.4 s | The stalled node kept asking the spare to follow it | The time after which a node leaves the spares to its partner now starts before its sync |
| After SIGTERM, the same stall delayed a commit for 12.6 s | The next handover began before the commits that the failed one had delayed | A stopping primary serves for `failure_timeout` between two attempts |
| Commits took 3.8 s on a slow member beside a ready spare | The spare was in its backoff after a short pause | A backoff does not apply if the member's syncs or round trips take 250 ms |
| A rename left no primary while one member's disk was stalled, or while the former primary reached no quorum | A member continued alone only if its partner did not answer at all | After 4 s it continues whatever its restarted partner reports. Its own log has every commit, and the voters choose one of two proposals |

None of these changes what the voters accept.

**What remains.** If both members restart without a rename, and the former primary then reaches no quorum, they still wait for each
other. A stopping primary whose successor gets no follower delays requests by 1.3 s in each attempt, until `shutdown_timeout`.

**Tests.** `StalledRoleChangeTest`, `tests/fault/test_stalled_shutdown.py`, and the tests of renames and backoffs in `tests/fault/test_single_fault_recovery.py`.
