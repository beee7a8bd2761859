# Orphans committed under a valid foreign key on partitions, or after a large serializable read

**Found by** three independent testers (models) of isolation, routines and earlier leads.

**How it showed.** A `DELETE` from a partition beside `ADD FOREIGN KEY` to its parent, or beside the `ATTACH` of a referencing partition, left an orphan.
So did a REPEATABLE READ `DELETE` after such a key had committed, `ALTER COLUMN TYPE ... USING` on a referenced partitioned table, and a
function that added a key after its serializable transaction had read 30,000 rows.

**Cause.** A partition's write plan enforces the keys that reference its ancestors, but its writer locks only the partition, and the new key locked
only the parent. A snapshot writer took new references to a table that it does not write for harmless. The type change validated the key
before it converted the partitions. Validation tested for a transaction snapshot, and missed the snapshot phase, whose snapshot is as fixed.

**Fix.** A new key locks the referenced hierarchy. References to the ancestor of a written partition are no harmless change. `ALTER TABLE` validates
foreign keys after all descendants are converted, which also lets a partitioned table convert both sides of a reference to itself. In the snapshot
phase, a key is validated on the latest rows. The first fix failed with 40001 there if the rows differed from the snapshot. A tester showed that every retry
then failed too while the table had writers, also for `CREATE INDEX`.

**Cost.** `ADD FOREIGN KEY`, and a new partition of a referencing table, wait for the writers of the referenced partitions, as in PostgreSQL.

**Test.** `tests/sql/test_ddl_lock_waits.py` and `tests/sql/scripts/converted_partition_keys.18.sql`.
