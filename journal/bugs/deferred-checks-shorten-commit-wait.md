# Deferred checks before a takeover counted as waiting for a standby

**Found by** an independent tester of the core (a model).

**How it showed.** The primary of a pair without a spare died 5.5 s into a COMMIT's deferred checks. When the new primary had repeated them, it refused the commit with 40000 at once.

**Cause.** A takeover restarted the commit's 5 s only if the checks were waiting for a lock.

**Fix.** It does so for every commit that has not stored its outcome, which follows the checks. The takeover itself still counts, for up to 500 ms, as it does for a statement before its commit.

**Failed attempt.** The same offset starts `statement_timeout` while a commit materializes held cursors, so my first version restarted that too, as a tester of the fix (a model) showed. Such a commit now keeps it.

**Cost.** After a takeover of 2 s, a commit that was in its deferred checks is refused after 6.6 s instead of 5.0 s, like one whose statement was interrupted.

**Tests.** `WaitsForAStandbyAfterATakeoverBetweenItsDeferredChecks` and `KeepsItsTimeoutWhileItMaterializesACursor`.
