# No command promoted a replica whose voters had rebooted

**Found by** an independent tester (a model).

**How it showed.** With the source lost and three of five voters back, `site promote`, `confirm-recovery` and `promote` all refused.

**Cause.** A replica asked for a confirmation only in the role `promoting`, which needs a quorum.

**Fix.** It also asks while it cannot reach its source.

**Second fix.** A replica without any majority of its voters still could not be promoted. `promote --force` now accepts a replica that has no quorum and no serving source, and installs the record that its voters would have chosen.

**Test.** `test_rebooted_replica_is_promoted_after_a_confirmation`, `test_replica_without_a_majority_can_be_promoted`.
