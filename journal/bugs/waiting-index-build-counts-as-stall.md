# A concurrent index build that only waited counted as the cause of silent primaries

**Found by** an independent tester of histories (a model).

**How it showed.** While `CREATE INDEX CONCURRENTLY` waited for an open writer, each takeover from a paused primary took 0.5 s longer than the last, and the fourth failed the build with 53000.

**Cause.** A new primary suspects every request that was neither queued for a lock nor committing. The build leaves the queue between its attempts, so that writers pass it.

**Fix.** Between attempts it keeps an inactive request for the weakest lock on its table. That conflicts only with requests that its own table lock blocks anyway, and followers see it like any waiter.

**Cost.** Two more lock records for each attempt, ten attempts a second. `pg_locks` shows that request as an `AccessShareLock` that is not granted.

**Test.** `TakeoverTest.CountsNoStallForConcurrentDdlThatWaitsForAWriter`.
