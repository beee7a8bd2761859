# The independent check put no time bound on a request that can wait for a lock

**Found by** a review of the checks that had been loosened (a model).

**How it showed.** By reading. A waiter that was woken 30 s after its lock was released passed `check_stalls`.

**Cause.** A lock wait has no bound of its own, so the check exempted every request that takes a contended lock.

**Fix.** Such a request has 3 s from the end of the last transaction that held one of its keys. A transaction counts as a holder only if one
of its locking requests was answered first, so waiters that stall together do not excuse each other. If the request overlaps a time without
a standby, the 3 s count from the standby's return at the earliest, because refused commits then pass their locks on in steps of 5 s.

**Tests.** `wake_waiters_late` and `stall_locking_statement_without_a_holder` in `tests/independent/test_checks.py`.
