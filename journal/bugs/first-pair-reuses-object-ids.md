# After a restart or a forced promotion, the first pair chose ids that other pairs had

**Found by** an independent tester (a model).

**How it showed.** All nodes of the first pair died just after `BEGIN; TRUNCATE`. A later rewrite got the same tree id, and the old branch's rollback dropped its rows on the second pair.
After a forced promotion that lost a `CREATE TABLE`, the next table shared its tree with the lost one.

**Cause.** The first pair sends ids before its WAL has them, and the others used them unchecked.

**Fix.** Each recovery starts an id epoch. Before its first DDL statement, the first pair reads the highest id of every pair, and advances beyond it. A pair stores the
epoch of the latest ids that it got, and refuses ids of another epoch below its highest, with 40001. That stops a statement from before the restart that arrives late.

**Rejected.** Syncing the WAL before the ids leave does not help a forced promotion. Refusing every id below a pair's highest fails concurrent DDL, whose statements arrive in any
order. A fixed gap at each recovery can be lost itself. A test for a non-empty tree misses empty tables and all objects without a tree.

**Cost.** One more round trip for the first DDL statement after a recovery.

**Test.** `tests/distributed/test_object_ids.py` and `test_forced_promotion.py`.
