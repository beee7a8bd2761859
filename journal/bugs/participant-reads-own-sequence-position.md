# An UPDATE or DELETE without a key read another `last_value` on each pair

**Found by** an independent tester (a model).

**How it showed.** `DELETE ... WHERE k < (SELECT last_value FROM s) - 50` deleted too few rows, without an error.

**Cause.** Only the pair that runs a statement can ask the others for their positions. Each other pair used its own.

**Fix.** Such a pair refuses with 0A000, as a query of all pairs already did.

**Test.** `test_write_of_every_pair_cannot_read_a_position`.
