# The new counter of a sequence's bound missed announcements

**Found by** an independent tester (a model). Both cases are regressions of [the fix for rolled-back restarts](rolled-back-restart-changes-bound.md), and were never released.

**How it showed.** After the second pair was abandoned, `last_value` was 4,097, although rows had values up to 200,002 or 40,000.

| Case | Cause | Fix |
|---|---|---|
| `ALTER SEQUENCE` waited on the second pair for a transaction that called `nextval`. | The first pair had already copied the bound to the new counter, and later announcements named the old one. | Each pair announces its copy, under the sequence's lock. |
| One transaction restarted the sequence and drew values, and the pair died right after the commit. | A pair stored announcements only for committed counters, so these arrived with a repetition, up to 1 s after the commit. | It also stores them for the counter of an uncommitted definition. |

**Rejected without a run.** Storing an announcement for the old counter in the new one too would miss those that are repeated after the commit has dropped the old one.

**Cost.** `ALTER SEQUENCE` without `RESTART` waits for one announcement on each pair, if the sequence has a stored bound. That takes up to 1 s if a pair does not answer.

**Tests.** `test_alter_sequence_keeps_the_bounds_of_a_transaction_that_it_waits_for`, `test_bounds_are_stored_before_a_restart_commits`.
