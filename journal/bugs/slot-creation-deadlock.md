# A deadlock with the creation of a slot was never detected

**Found by** an independent tester (a model).

**How it showed.** A transaction read a row and created a slot, which waited for a writer that waited for that row. `lock_timeout` had no effect either.

**Cause.** The creation polls outside the lock manager.

**Fix.** Each poll follows the lock waits of the awaited transactions, and fails with 40P01 if they lead back. It also applies `lock_timeout`. Waiting in the lock manager would need a lock on every published table, which would block their DDL.

**Test.** `test_deadlock_with_a_creation_is_detected`, `test_creation_obeys_lock_timeout`.
