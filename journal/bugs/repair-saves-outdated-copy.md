# A repair saved a promoted pair's outdated copy of a table

**Found by** an independent tester (a model).

**How it showed.** The first pair had lost `create_distributed_table`. `CREATE TABLE AS` saved its old copy without an error, and the manual's `DROP TABLE` then removed the other pair's rows.
`holdfast_repair_pair` also skipped a copied table whose `TRUNCATE` was lost, and repeated DDL that only a later pair needed failed with XX000.

**Cause.** A query of a copied table reaches no other pair, so nothing was compared. The repair took a new tree for another definition.

**Fix.** Without the comparisons, a query on an unverified pair, or of all pairs, sends hashes of the layout and the rows of each copied table that it reads. The repair ignores the tree.

**Still open.** The repeated DDL.

**Tests.** `test_repair_saves_no_outdated_copy`, `test_repeated_ddl_that_cannot_repair_a_pair_says_so`.
