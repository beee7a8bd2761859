# A power failure brought an expired base back without its log

**Found by** an independent tester (a model).

**How it showed.** `archive status` and `verify` then failed, although nothing within the retention was missing.

**Cause.** Removals in a directory were not synced, so their order was not durable.

**Fix.** Each removal syncs its directories, and `verify` ignores holes before the first base.

**Test.** `test_expiry_syncs_the_removal_of_a_base_before_that_of_its_log`.
