# The simulator expected an automatic recovery just after the last third voter's removal

**Found by** seed 910167 of the scenario `overlapping` at f0da711a, one of about 3,000.

**How it showed.** A pair of three voters removed its only arbiter, and lost power 0.75 s later. The members waited for `confirm-recovery`, which the simulated operator withheld.
The rename 116 ms before the power failure played no part.

**Cause.** The oracle was wrong. `WitnessTracker` allowed that wait only after 850 ms without a third voter, also after a removal. That time exists because a primary cannot tell a lost voter from a late one.
It knows of a removal at once, and a recovery does not ask a removed voter, so it marks its generation at once.

**A failed attempt.** I first changed the primary, so that it counted a removed voter's silence from the removal. The members then resumed without an acknowledged commit, from snapshots taken 300 ms after the removal.
Their disks equal those of a power failure at that time, so no rule can recover from the one and wait in the other. A wait loses nothing, so the system is unchanged.

**Fix.** The tracker also allows the wait if every third voter of the current record has been absent for 850 ms, which is true at once of a record without any. An added voter counts after 500 ms, as a restarted one does.
It still uses no measurement of a node. A removal that leaves a running third voter, a replacement and a rename excuse nothing.

**Cost.** None. Add a voter before removing the last one.

**Tests.** `RemovedWitnessTest`. `RecoveryNeedsAConfirmationJustAfterTheRemoval` fails with the old tracker, and loses a commit with the attempt above. Its other two cases require an automatic recovery.
The mutation "a witnessed generation needs no confirmation" is still detected.
