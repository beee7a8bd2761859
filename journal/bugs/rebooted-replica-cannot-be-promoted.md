# No command promoted a replica whose voters had rebooted

**Found by** an independent tester (a model).

**How it showed.** With the source lost and three of five voters back, `site promote`, `confirm-recovery` and `promote` all refused.

**Cause.** A replica asked for a confirmation only in the role `promoting`, which needs a quorum.

**Fix.** It also asks while it cannot reach its source. A replica without any majority of its voters still cannot be promoted.

**Test.** `test_rebooted_replica_is_promoted_after_a_confirmation`.
