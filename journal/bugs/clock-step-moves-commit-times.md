# One second of a wrong clock made restores omit later commits, and expired the archive

**Found by** an independent tester (a model).

**How it showed.** The primary's clock was an hour ahead for one second. For the next hour, a restore to a correct time lacked every commit since. A step of 30 days removed all bases but the newest.

**Cause.** The primary's lead over the standby was measured at ticks, and timestamps never decrease. Restore points ignored the lead. Expiry counted back from the last commit's time alone.

**Fix.** Each acknowledgement sets a limit, the standby's wall clock, which then advances with the primary's monotonic clock. Commits and restore points use the earlier of that and the own wall clock. Expiry counts back from the earlier of the last commit and its own clock.

**Cost.** A commit reads the monotonic clock once more. It was not measured.

**Test.** `tests/fault/test_clock_steps.py`.
