# After a takeover, the retry of a failed snapshot phase took no locks

**Found by** an independent tester (a model).

**How it showed.** A transaction failed in its snapshot phase with 40001, whose hint promises that the retry takes locks. After a
switchover the retry read a snapshot again, and failed again.

**Cause.** The flag was a member of `Session`, which is not mirrored. So was the flag that gives a terminated session 57P01.

**Fix.** Both are in `SessionState`.

**Test.** `tests/fault/test_snapshot_phase_retry.py`. The second flag has none.
