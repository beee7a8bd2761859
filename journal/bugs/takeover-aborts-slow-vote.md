# A short takeover aborted a COMMIT that had run for over 5 s

**Found by** an independent tester (a model).

**How it showed.** Commits waited for a lock of a deferred foreign key. A takeover of milliseconds then failed some with "no primary answered within 5000 ms".

**Cause.** After 5 s of a vote, the gateway gave up at the first sample in which the pair had no primary.

**Fix.** It samples from the start, and gives up after an outage of 5 s.

**Test.** `test_takeover_does_not_fail_a_slow_vote`.
