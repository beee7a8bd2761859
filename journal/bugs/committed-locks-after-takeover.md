# After a takeover, an acknowledged commit still held its locks

**Found by** independent testers of recorded histories and of session continuity (models).

**Symptom.** In the first milliseconds of a new primary, `SKIP LOCKED` omitted a free row and `NOWAIT` failed.

**Cause.** A commit's reply leaves at its publication, before the standby has the release of its locks. The new primary published the
commit at once, but released the locks only when it had restarted that session's commit step, beside new requests.

**Fix.** Before it serves, a new primary releases the locks of every session whose commit step has no writes left and no held cursor to read.

**Cost.** One pass over the sessions that does not yield. It was not measured.

**Test.** `TakeoverTest.ReleasesTheLocksOfAnAcknowledgedCommitFirst`.
