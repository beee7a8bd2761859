# A table that PostgreSQL rewrote before its initial copy arrived empty

**Found by** an independent tester (a model).

**How it showed.** With `ALTER COLUMN TYPE` on the publisher while two other tables were being copied, the third was marked ready with 0 of 1,000 rows.

**Cause.** All tables share one snapshot, and a waiting table has no lock. PostgreSQL's rewrites are invisible to older snapshots, and are not streamed.

**Fix.** The copier locks the table, and compares its oid, partitions and file nodes at the snapshot with the present ones. If they differ, the table gets a new snapshot.

Locking all tables first, as `pg_dump` does, was rejected: the slot that exports the snapshot waits for a DDL statement that waits for those locks, and PostgreSQL cannot see that cycle.

**Test.** `test_table_that_is_rewritten_before_its_copy_is_complete`.
