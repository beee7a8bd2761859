# A plan that DDL had outdated kept its work for the other pairs

**Found by** an independent tester (a model).

**How it showed.** `UPDATE accounts SET balance = balance + 100`, waiting behind `ALTER TABLE`, added 100 on the first pair and 200 on the others. A `COPY TO` behind a migration that
replaced a distributed table with a copied one returned each row once for each pair.

**Cause.** A statement is routed before it has its table locks. When the locks showed that the plan was outdated, it was planned and routed again, and the first route's operation and next `COPY` pair stayed.

**Fix.** `lock_tables`, which every loop that plans again passes, discards the route of an outdated plan.
Locking first was rejected: a statement that is then redirected would take its locks on two pairs.

**Test.** The first two tests of `tests/distributed/test_repeated_attempts.py`.
