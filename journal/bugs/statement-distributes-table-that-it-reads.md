# A statement distributed a table that it was reading

**Found by** an independent tester (a model).

**How it showed.** `SELECT create_distributed_table('y', 'k'), (SELECT count(*) FROM y)` counted 3 of 6 rows.

**Cause.** The plan read a copied table, from which the function had already deleted the other pairs' rows.

**Fix.** Like other DDL on a table in use, the function fails with 55006 if a running statement scans the table. A first attempt tested the statement's table locks, and refused every call, because the `regclass` argument takes one.

**Test.** `test_statement_cannot_distribute_a_table_that_it_reads`.
