# A restored subscription without a position accepted an advanced slot

**Found by** an independent tester (a model).

**How it showed.** A backup was taken before the subscription's first change. The restored pair continued at the slot's position, without the rows that the original had confirmed, and without an error.

**Cause.** A progress equal to `initial_position` counts as consent to a gap. Both were 0, and a restore did not withdraw that consent.

**Fix.** A restore, forced promotion or change of site resets `initial_position`. If every table still awaits its copy, there is no gap to report.

**Test.** `test_restored_subscription_without_a_position_reports_a_gap`.
