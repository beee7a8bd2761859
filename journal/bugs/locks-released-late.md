# pg_advisory_unlock and ROLLBACK TO kept locks that PostgreSQL releases

**Found by** independent testers of session continuity and of isolation (models).

**Advisory locks.** Two sessions that each ran `SELECT pg_advisory_unlock(own), pg_advisory_lock(other)` deadlocked, because a release waited
for the end of the statement, so that a restart would find the lock held. It now takes effect at once. The counts are still mirrored at the
end, so a repeated call returns true again. A restart that does not repeat a release fails with 40001.
I first accepted that a restart repeats the reads before `pg_advisory_unlock` without the lock. A tester showed it returning the next
holder's update, so a release now mirrors the statement's snapshot. The same tester showed that forgetting an unrepeated release without an error
let two sessions believe that they held the lock, and that a repeated `pg_advisory_unlock_all` gave away a lock taken after it. A statement that
releases a lock and takes it again still releases it a second time when it restarts, and queues anew.

**Cursors.** A cursor took all its locks under the savepoint of its DECLARE, so a rollback kept the row of a later FETCH locked. A FETCH now uses the
current savepoint, unless its plan may lock rows that it has yet to return.

**Tests.** `RestartedStatementTest.ReleasesAnAdvisoryLockAtOnceAndForGood`, `ReadsNothingOfTheNextHolderOfAnAdvisoryLock` and `tests/unit/engine/scripts/savepoint_locks.txt`.
