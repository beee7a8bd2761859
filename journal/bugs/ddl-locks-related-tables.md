# DDL with a weak lock took ACCESS EXCLUSIVE on related tables

**Found by** an independent tester (a model) of the core.

**How it showed.** `CREATE INDEX` on a partitioned table blocked readers, and deadlocked with a transaction that had read and then wrote.
`DROP INDEX CONCURRENTLY` blocked each table that references its table, behind any open transaction there.

**Cause.** `edit_table` defaults to the strongest mode. The recursion into children used that default, and the drop edited each referencing table
before it tested which index the key uses.

**Fix.** `edit_child` locks a child in the mode of its parent. The drop reads the key first, and skips inheriting tables.

**Test.** `test_ddl_does_not_wait_for_the_user_of_a_related_table`.
