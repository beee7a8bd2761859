# An autocommit SELECT with over 256 KiB of parameters took locks

**Found by** independent testers of the clients and of recorded histories (models).

**Symptom.** `WHERE id = ANY($1)` with 9,000 uuids waited for a writer, blocked another, and caused a deadlock.

**Cause.** The gateway ended the request after the large Bind. The node cannot know that a lone Bind is its transaction's only statement,
and so chose two-phase locking.

**Fix.** A full request still takes the Describe, Execute and Sync that complete its last statement.

**Tests.** `test_snapshot_reader_waits_for_no_lock` and `RequestSplitterTest`.
