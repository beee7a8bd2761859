# After a forced promotion, a database silently mixed two states

**Found by** an independent tester (a model).

**How it showed.** The promoted spare lacked a shard move or an update of a copied table. Queries missed rows, returned them twice, or showed two values of one row, and an `INSERT` was redirected for ever.

**Cause.** Nothing compared a pair that had lost commits with the others.

**Fix.** A pair whose history has changed runs no statement until a task of its primary has found its catalog, shard map and copied rows equal to those of a verified pair. Every change
of these needs all pairs, so they stand still meanwhile, and the comparison needs no locks. It only waits for prepared branches. Differences go into the error.
`holdfast_repair_pair` copies the map and the copied rows in one transaction, and validates the references to them.

**Rejected.** Comparing within the first statement that reaches the pair needs locks in an application's transaction, and cannot work for a snapshot. The repair is not automatic, because it may
accept the loss of moved rows or meet orphans. Copying the catalog is not safe: a lost rewrite and a lost `TRUNCATE` look alike.

[Distributed rows](promotion-splits-a-transaction.md) and [sequences](lost-commits-repeat-sequence-values.md) were fixed later.

**Cost.** After a promotion the pair waits for a scan of the copied tables, and for one other pair. Promotions under an earlier release are not checked: a first version did, and then
refused to serve after an upgrade because of copies that other bugs had left different.

**Test.** `tests/distributed/test_forced_promotion.py`.
