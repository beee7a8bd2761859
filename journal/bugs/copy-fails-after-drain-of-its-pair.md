# COPY FROM fails after it has waited for the removal of its pair (open)

**Found by** an independent tester (a model).

**How it shows.** A `COPY FROM` that waits for a table lock of the last step of `drain-pair` fails with 0A000. Nothing is lost.

**Cause, by reading.** COPY checks that its pair is active before the table lock, and sends CopyInResponse without another check. The first data then needs a redirect, which `handle_routed_error` converts to 0A000 during a COPY.

**Attempt.** None. A second check after the lock should redirect in time.

**Test.** `tests/distributed/test_copy_during_drain.py`, an expected failure.
