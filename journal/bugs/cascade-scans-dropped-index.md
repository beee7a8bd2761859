# A cascade searched an index that a large transaction had dropped

**Found by** an independent tester (a model) of the core.

**How it showed.** An event trigger made 20 inserts for `DROP INDEX CONCURRENTLY`. A cascading `DELETE` that had started earlier then missed a row that
was inserted after the drop, and committed an orphan.

**Cause.** `record_drops` skipped transactions with over 16 write sets, so the scan did not learn that nobody maintains the index.

**Fix.** The limit is gone. Publication already moves each write set.

**Test.** `test_cascade_outlasts_the_drop_of_an_index_in_a_large_transaction`.
