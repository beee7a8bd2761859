# After a failed FETCH, the cursor continued behind rows that the client had discarded

**Found by** an independent tester of the clients (a model).

**Symptom.** A FETCH of over 256 KiB failed by a timeout or `NOWAIT`. After `ROLLBACK TO SAVEPOINT`, as with pgjdbc's autosave, the next FETCH
started thousands of rows later. PostgreSQL answers it with 55000.

**Cause.** Each chunk of a reply is a step that advances the cursor, and an error closed only the portal of the FETCH itself. Reading the code showed a
second way: a timeout that expired between two chunks was raised before the step had named its portal, so a protocol portal also stayed open.

**Fix.** An error in any step of a FETCH or MOVE frees the cursor's rows and leaves a position that cannot be run. The name of the cursor is
mirrored with the request's progress, so this also holds after a takeover. A step that continues a portal names it before anything can fail.

**Cost.** A FETCH that fails in its first chunk could be retried before, and no longer can, as in PostgreSQL.

**Tests.** `FailedFetchTest`.
