# Concurrent index builds, concurrent drops and VALIDATE CONSTRAINT blocked writers

**Found by** two independent testers, of isolation and of earlier leads (models).

**How it showed.** Beside a batch job, `CREATE INDEX CONCURRENTLY` paused a single-row UPDATE for 2 s. After a takeover in its last step, it
paused it for the whole build, 8 s. `DROP INDEX CONCURRENTLY` made every statement queue behind an open reader, and `VALIDATE CONSTRAINT`
blocked the writers of the referenced table.

**Cause.** The build's SHARE lock could not be released before the transaction ended, so the last round had no bound, and a restarted
statement inherited the lock. The drop ignored its keyword. The validation relied on a referenced table that did not change.

**Fix.** The lock is first provisional: it has the highest savepoint number, so the existing release record removes it alone. The build
releases it if the last round takes over 20 ms, and tries again with half as much time more; a restart releases it first. The drop takes
its lock with the same backoff. The validation takes ROW SHARE, and reads both rows again before it reports a missing one.

**Still open.** If writers stay faster than the build, its timeout grows until a round fits, so the pauses get long. The alternative was a
build that never ends. Writers that maintain the unfinished index, as in PostgreSQL, would need a statement that commits several times.

**Tests.** The last three tests of `tests/fault/test_concurrent_index.py`.
