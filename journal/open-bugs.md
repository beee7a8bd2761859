# Open bugs without a test, and what has not been checked

The README's [known issues](../README.md#known-issues) describe each open bug. `git grep xfail tests` finds their tests.

## Bugs without a test

| bug | evidence | why there is no test |
|---|---|---|
| A branch stays in doubt behind a cut link to its coordinator | An independent tester (a model), on real processes | The networked test cluster has one pair. |
| Locks remain for 200 ms after a COMMIT whose participant had no primary | The fix's own runs | It needs a pause inside that window. |
| A sequence value repeats after a pair's power loss | Reading | It was not reproduced. |
| Both members wait for each other; short outcomes use up the disk reserve; notifications out of order; the login salt; `drain_timeout` | Reading | Not attempted |
| Placement of arbiters, the archive's last 2 s, a subscription's repeated crash, large cached values, quadratic loops, the wait for a password change, time punctuation | Seen while fixing their neighbours | Not attempted |

## Not checked since 38efb546

- No build with sanitizers and no mutation run.
- `bench/peak` with faults. [The cost of the fixes](cost-of-corrections.md) was measured only without faults.
- Independent testers (models) tried the fixes in groups, and about 25 of their finds were regressions of those fixes. The last fixes have had no tester: the owner's role in foreign key actions,
  the order of a large `COPY`'s checks, a definer's attributes, the scope of `confirm-recovery`, the archive of an undone deletion, and the repetition of a paused backup's request.
- The conversion of a worker thread's unexpected exception to XX000 has no test.
- `test_rollback_on_low_disks_keeps_sessions_after_a_rolling_restart` failed once on an overloaded machine, for an unknown reason.
- Several checks that earlier changes relaxed have not been reviewed, nor have most of the limits that the manual states in place of a promise.
