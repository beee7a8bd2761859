# A subscription missed a new trigger or key of a partition

**Found by** an independent tester (a model).

**How it showed.** After `CREATE TRIGGER` on a partition of a subscribed table, an `UPDATE OF` the key did not fire, and an `AFTER INSERT` trigger saw later rows of its batch. A new deferrable key of a partition failed a valid update with 23505.

**Cause.** [The hash of a table's definition](subscription-uses-stale-definitions.md) read no partition, to save time. So the worker kept what it had derived from them.

**Fix.** The hash covers which changes may share a statement, and the deferrable keys and triggers of all partitions. The call also locks the partitions, because their DDL takes no lock on the table.

**Cost.** Each local transaction reads the definitions of the partitions, whose locks its statements take anyway. It was not measured. The worker reconnects after such DDL, but not for a plain new partition.

**Tests.** `test_new_trigger_of_a_partition_fires_for_each_change` and `test_new_deferrable_key_of_a_partition_is_deferred`.
