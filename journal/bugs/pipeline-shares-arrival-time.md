# The transactions of a pipeline shared its arrival time

**Found by** an independent tester (a model).

**How it showed.** `now()` of a transaction preceded a `clock_timestamp()` that the previous transaction of the same pipeline had committed.

**Cause.** The time was taken once for each request, which holds all messages up to a Sync.

**Fix.** The step that finishes a message takes the time for the next one, and mirrors it with its progress, so a restart of that message has the same time. The statements of one Query still share theirs, as in PostgreSQL.

**Cost.** One more clock reading for each message.

**Test.** `tests/sql/test_pipeline_times.py`.
