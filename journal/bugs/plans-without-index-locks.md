# CREATE TABLE AS and queries of all pairs scanned an index without its lock

**Found by** an independent tester (a model).

**How it showed.** `DROP INDEX CONCURRENTLY` did not wait for such a serializable transaction. Its range lock then protected nothing, and it saw a phantom.

**Cause.** Only `lock_tables` locked the scanned indexes. The query of `CREATE TABLE AS` or `REFRESH`, and the fragments of a split plan, run without it.

**Fix.** All three call `lock_scanned_indexes`, and plan again if the catalog has changed.

**Test.** `test_query_of_ddl_locks_its_index` in `tests/sql/test_concurrent_index_locks.py`, and `tests/distributed/test_fragment_index_locks.py`.
