# REFRESH SEQUENCES skipped a partitioned table without partitions

**Found by** an independent tester (a model).

**How it showed.** After a move from PostgreSQL, the sequences of such tables stayed at 1.

**Cause.** A sequence was refreshed only if a partition of its table was subscribed, and a publication lists only partitions.

**Fix.** A partitioned table without any counts as subscribed.

**Test.** `test_sequence_of_a_table_without_partitions_is_refreshed`.
