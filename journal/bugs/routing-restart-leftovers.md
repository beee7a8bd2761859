# A statement that a routing signal restarted kept effects of its first attempt

**Found by** an independent tester (a model). The `currval` and notification cases were found by reading the code for the same mistake.

**How it showed.** A routine that called `pg_advisory_lock` and then read a sequence counted the lock twice, and one that unlocked released two counts. With `LIMIT ... SKIP LOCKED`, the other pairs committed what a
condition's function had written in each round. A redirected routine saw the `currval` of its own undone `nextval`. What such a function notified on another pair than the first was lost.

**Cause.** A signal undid only the writes and the output of the origin.

**Fix.** The session keeps the attempt's effect log and its initial lock counts, and the restart replays them as after a takeover. A statement that has used advisory locks and needs another pair fails at once with
0A000, which it got after three redirects before. A pair that has gathered rows for an undone attempt takes those writes back when it next runs, as for a savepoint. `currval` changes only if no signal ends the step.

Releasing advisory locks only at the end of the step would have made an undo trivial, but a routine that locks and unlocks in a loop would then block others for its whole run.

**Test.** `tests/distributed/test_repeated_attempts.py`.
