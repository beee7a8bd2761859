# A COMMIT before Terminate was dropped

**Found by** an independent tester (a model).

**How it showed.** An application sent COMMIT and Terminate, and closed its plaintext socket with a reply unread. 20 to 27 of 60 such transactions rolled back. PostgreSQL commits all.

**Cause.** Such a closure resets the connection. The journal reads with `recvmmsg`, which returns a pending error before the queued input. `recv` returns the input first.

**Fix.** The journal reads again after an error, which the first call has cleared.

**Test.** `test_commit_before_terminate_runs_despite_an_unread_reply` in `tests/fault/test_gateway_closure.py`, for TCP and Unix sockets.
