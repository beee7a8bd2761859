# Data of an earlier release was not compared after a promotion or a restore

**Found by** an independent tester (a model).

**How it showed.** This release restored backups of 0.3.0 from different times, or promoted a spare that had last run 0.3.0. The database then served half of a transaction, and different copies of a table.

**Cause.** A pair without `kVerifiedHistoryCounter` counts as verified, so that an upgrade does not stop a database for a promotion in its past. That also held after a new promotion or restore.

**Fix.** A recovery that abandons a history first sets that counter, if it is absent. `docs/upgrading.md` still promised a comparison for the promotions of earlier releases, which [had been removed](promoted-pair-serves-a-mix.md).

**Still open** for a promotion or a restore that 0.3.0 has run itself. A first version of the fence [compared those pairs too](promoted-pair-serves-a-mix.md), and then refused to serve after an upgrade.

A second attempt counted an absent `kVerifiedHistoryCounter` as 0 in `is_pair_verified`, and such a pair as promoted in `was_pair_verified`. The expected failure then passed, and two databases that 0.3.0 had restored to one time, and changed afterwards, served after the upgrade.
It was not kept, because it harms the upgrade of such a correct database. While one pair was down, the other refused every statement with 55000, and a sequence went from 3 to 4,097. The copies that other bugs have left different would also stop it, as in the first version.
A comparison beside running statements would avoid the refusal. But it needs locks on the copied tables of all pairs, and sessions cache that their pair is verified.

**Tests.** `test_restored_pairs_are_compared`. `test_pairs_that_the_release_has_restored_differently_are_refused` is expected to fail.
