# A restarted statement repeated its calls to advisory locks and sequences

**Found by** two independent testers of the fixes to restarted statements (models).

**Symptom.** After a takeover, `SELECT pg_advisory_lock(1), pg_advisory_unlock(1), pg_advisory_lock(2)` queued for lock 1 again, which could end in
40P01. A statement that had released a lock and taken it again gave it to the next waiter. Several `setval` and `nextval` calls in one statement
returned other values than without a switchover.

**Cause.** Since a release takes effect at once, the locks that a session holds no longer show which calls its statement has made. For `setval`, only
the number of calls and the last position were mirrored.

**Fix.** The step logs these calls with their results (`session/call_log.h`). From its first release or `setval` on, the log is mirrored with the
session's locks, in the frame of each effect. A restart gets the logged results and has no effect, as long as it makes the same calls. After a different call
the former rules apply.

| option | why not |
|---|---|
| Skip only the advisory calls | `pg_advisory_lock(1), setval(s, nextval(s) + 99), pg_advisory_unlock(1)` would repeat its `nextval` outside the lock, so two sessions could get overlapping blocks. Hence sequences are in the same log, and a new sequence call under a lock that is only replayed fails with 40001. |
| Keep the log in the mirrored session state | That belongs to a worker, so each release would need a round trip between threads. |
| Keep the start of a log that outgrows its 256 KiB | The replay could end between a lock and its release. The whole log is dropped, and the calls run again as before. |

**Cost.** A statement that releases an advisory lock or calls `setval` adds one lock record for each logged call from then on, and one at its end.
This was not measured. The stream has a new record type.

**Tests.** `RestartedStatementTest.ReplaysItsSequenceCalls`, `ReplaysWhatItDidUnderAnAdvisoryLock`, `MakesNoNewSequenceCallUnderALockThatItHasReleased`,
`RepeatsCallsThatExceedTheLog` and `tests/fault/test_restarted_statement.py`. `ReleasesAnAdvisoryLockAtOnceAndForGood` made its restart differ through
`nextval`, which is now replayed. It uses the clock instead, with the same assertions.
