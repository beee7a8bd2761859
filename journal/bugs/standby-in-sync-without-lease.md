# A standby reported that its pair could commit while the primary held all replies

**Found by** an independent tester of operations (a model).

**How it showed.** Without etcd and the spare, the primary reported `holdfast_in_sync` 0 and the standby 1. The alert `HoldfastPairCannotCommit` takes
the maximum over the nodes, and did not fire.

**Cause.** [The earlier fix](status-ignores-expired-lease.md) changed only the primary's report, and only the primary knows that its lease has expired.

**Fix.** The primary says so in its status, and the standby is not in sync meanwhile.

**Cost.** One more field in the status that the nodes exchange.

**Test.** `PromotionFenceTest.StandbyIsNotInSyncWhileThePrimaryHasNoLease`.
