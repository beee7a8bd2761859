# ON COMMIT DELETE ROWS used up object ids

**Found by** an independent tester (a model).

**How it showed.** Each commit took one id for the table and one for each index. By calculation, 1,000 commits a second would end all DDL after 25 days.

**Cause.** The commit replaced the table's trees.

**Fix.** It erases the entries of a table that has up to 4,096, with those of its indexes. Only a larger one gets new trees.

**Test.** `test_on_commit_delete_rows_takes_no_ids_for_few_rows` in `tests/sql/test_temporary_cleanup.py`.
