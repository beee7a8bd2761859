# Data of an earlier release was not compared after a promotion or a restore

**Found by** an independent tester (a model).

**How it showed.** This release restored backups of 0.3.0 from different times, or promoted a spare that had last run 0.3.0. The database then served half of a transaction, and different copies of a table.

**Cause.** A pair without `kVerifiedHistoryCounter` counts as verified, so that an upgrade does not stop a database for a promotion in its past. That also held after a new promotion or restore.

**Fix.** A recovery that abandons a history first sets that counter, if it is absent. `docs/upgrading.md` still promised a comparison for the promotions of earlier releases, which [had been removed](promoted-pair-serves-a-mix.md).

**Still open** for a promotion or a restore that 0.3.0 has run itself. A first version of the fence [compared those pairs too](promoted-pair-serves-a-mix.md), and then refused to serve after an upgrade. No second attempt was made.
By reading, such a pair would also refuse statements throughout a rolling upgrade, because the pairs that still run 0.3.0 cannot answer its comparison.

**Tests.** `test_restored_pairs_are_compared`. `test_pairs_that_the_release_has_restored_differently_are_refused` is expected to fail.
