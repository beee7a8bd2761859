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

**Writers that stay faster than the build** made its timeout grow until a round fit: see [index-build-beside-fast-writers.md](index-build-beside-fast-writers.md).
Writers that maintain the unfinished index, as in PostgreSQL, would need a statement that commits several times.

A first attempt throttled the writers once two rounds in a row had not shrunk: the build held its lock for 20 ms at a time, admitted the waiting
transactions in between, and lengthened that time with each further such round. It was dropped. Beside two writers whose
keys took milliseconds to compute, the build had not ended after 40 s, with or without it, and the longest pause rose from 0.1 to 0.6 s (one run each, on a busy machine).
The likely reason is that the backlog multiplies for two rounds before the throttle starts, which then adapts only once a round. It would have to compare the rates within a round.

**Tests.** The last three tests of `tests/fault/test_concurrent_index.py`.
