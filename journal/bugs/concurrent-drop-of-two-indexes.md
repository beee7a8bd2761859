# DROP INDEX CONCURRENTLY of two indexes dropped the first under a scan

**Found by** an independent tester (a model).

**How it showed.** While the statement waited for a user of the second index's table, a serializable cursor started on the first. It returned 2 of its 20 rows.

**Cause.** The wait for each name began by releasing the provisional lock, and so that of the previous name.

**Fix.** The statement waits for the users of each table without a provisional lock, and then locks all indexes. Keeping the first lock would have blocked that table for the whole second wait.

**Test.** `test_drop_of_two_indexes_waits_for_a_later_reader_of_the_first` in `tests/sql/test_concurrent_index_locks.py`.
