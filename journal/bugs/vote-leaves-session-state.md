# An advisory lock of a deferred trigger passed to another connection

**Found by** an independent tester (a model).

**How it showed.** A deferred trigger called `pg_advisory_lock` during the first pair's vote. Its owner could not release the lock, and another connection held it. `currval` missed the trigger's `nextval`.

**Cause.** A vote did not report the session's state, so the coordinator returned that session to the gateway's pool.

**Fix.** Each vote reports it, also if it fails.

**Test.** `test_deferred_trigger_of_a_vote_changes_the_session`.
