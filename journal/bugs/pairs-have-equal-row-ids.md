# Pairs gave equal ids to rows without a primary key

**Found by** an independent tester (a model).

**How it showed.** Rows of different pairs had equal `ctid` values. After `create_distributed_table` of a table with rows, `INSERT` failed with XX000. `COPY` into such a copied table failed with 0A000 unless it
started on the first pair.

**Cause.** Each pair numbered from 1, so only the first could number the rows of a copied table, and the others' counters knew nothing of the rows that they kept.

**Fix.** A row id has its pair's index in the high bits. A `COPY` into a copied table starts on the first pair, and its triggers number their rows where they run.
Setting the counters in `create_distributed_table` was the first plan, but separate ranges make that unnecessary, and also heal tables that were distributed earlier. Their old rows keep their ids until a rewrite.
So the `ctid` of such a table also has the row's shard, which differs between pairs. Renumbering at the upgrade would have rewritten every such table.

**Test.** `tests/distributed/test_unique_values.py`.
