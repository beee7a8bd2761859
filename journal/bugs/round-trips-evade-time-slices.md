# Routines that kept handling errors stalled other sessions

**Found by** an independent tester (a model).

**How it showed.** Beside 300 such loops, a one-row write took 5 to 11 s.

**Cause.** Each handled error calls the write thread. The worker resumes after a call with a high priority and a new time slice, so the statement never yielded.

**Fix.** A statement yields before every 16th call or write list, whatever makes it.

**Test.** `test_writes_continue_beside_endless_calls_to_the_write_thread` in `tests/fault/test_long_steps.py`.
