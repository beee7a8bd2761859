# A provisional table lock was never released, and the next waiter crashed the primary

**Found by** `test_rounds_of_skip_locked_keep_the_writes_of_the_last`. No release has it.

**How it showed.** `DROP TABLE` crashed in `LockTable::reconsider_waiter`, because the table's holder had no entry among the sessions.

**Cause.** A release without an upper bound excluded the highest savepoint number, which is that of provisional locks, from the table locks and index build locks.

**Fix.** Only a release with an upper bound compares with one.

**Test.** That test, in `tests/distributed/test_repeated_attempts.py`, and the one after it.
