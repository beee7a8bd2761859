# A commit across pairs failed with a session and a transaction advisory lock on one key

**Found by** an independent tester (a model).

**How it showed.** `COMMIT` gave 0A000, "cannot PREPARE while holding both session-level and transaction-level locks", on every retry.

**Cause.** PostgreSQL's rule for `PREPARE TRANSACTION` also applied to the first pair's branch.

**Fix.** A branch is exempt. Its connection waits for the decision, so the two locks never have different owners at work.

**Test.** The last test of `tests/distributed/test_listeners.py`.
