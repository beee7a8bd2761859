# Deferred checks before a takeover counted as waiting for a standby

**Found by** an independent tester of the core (a model).

**How it showed.** The primary of a pair without a spare died 5.5 s into a COMMIT's deferred checks. When the new primary had repeated them, it refused the commit with 40000 at once.

**Cause.** A takeover restarted the commit's 5 s only if the checks were waiting for a lock.

**Fix.** It does so for every commit that has not stored its outcome, which follows the checks. The takeover itself still counts, for up to 500 ms, as it does for a statement before its commit.

**Cost.** None was measured.

**Test.** `WaitsForAStandbyAfterATakeoverBetweenItsDeferredChecks`.
