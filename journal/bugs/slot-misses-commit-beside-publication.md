# A commit was in neither the snapshot nor the stream of a new slot

**Found by** an independent tester (a model).

**How it showed.** The creation waited for an open `ALTER PUBLICATION ... ADD TABLE`. A transaction that began meanwhile wrote the table, and committed after the slot was ready.

**Cause.** That transaction logged nothing, because the publication had not committed. The creation had listed the tables and the writers before its wait.

**Fix.** The creation first waits for open changes of publications, and only then lists them. A publication that changes later sees the unfinished slot, and blocks the writers of its tables until it commits.

**Cost.** `CREATE PUBLICATION` blocks writers while a slot is being created.

**Test.** `test_commit_after_the_creation_is_streamed`.
