# Data of an earlier release was not compared after a promotion or a restore

**Found by** an independent tester (a model).

**How it showed.** This release restored backups of 0.3.0 from different times, or promoted a spare that had last run 0.3.0. The database then served half of a transaction, and different copies of a table.

**Cause.** A pair without `kVerifiedHistoryCounter` counts as verified, so that an upgrade does not stop a database for a promotion in its past. That also held after a new promotion or restore.

**Fix.** A recovery that abandons a history first sets that counter, if it is absent. `docs/upgrading.md` still promised a comparison for the promotions of earlier releases, which [had been removed](promoted-pair-serves-a-mix.md).

**Test.** `test_restored_pairs_are_compared`.
