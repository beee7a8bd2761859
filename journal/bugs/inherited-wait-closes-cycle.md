# The queue entry of a restarted routine closed a cycle that was no deadlock

**Found by** an independent tester (a model), as 19 errors in 164 takeovers.

**How it showed.** A routine locked a row in an `EXCEPTION` block that failed, and then waited for an earlier row during a takeover. The holder of that row requested the block's row, and got 40P01. Both locked in order.

**Cause.** A restart keeps the earlier attempt's queue entry until it repeats the request. Meanwhile it ran the block again, and so held the block's row beside that entry, which the first attempt never did.
The search for cycles took the entry for a wait. [The release of unclaimed locks](restarted-routine-takes-new-snapshots.md#when-the-replay-ends) did not apply, because the restart was not waiting, and needed that row.
A routine that takes another path, as after a read of the clock, can get there without a block.

**Fix.** Once a restart has entered a volatile routine, a cycle through its inactive queue entry removes that entry. If the routine repeats the request, it searches for cycles itself.
Other statements keep their entry, so that a takeover does not change the victim of their deadlocks.

Random routines whose failed blocks lock later rows had 4 such errors in 381 takeovers before the fix, and none in 296 after it. The tester's load was not available, so a second cause of its higher rate is not ruled out.

**Cost.** Such a routine loses its position in that queue, and becomes the victim if the deadlock is real. A restarted routine makes one more call to the write thread.

**What remains.** The cycle can still be found if a second takeover interrupts the block, until the routine starts again, or if it spans pairs.

**Test.** `test_wait_of_the_earlier_attempt_closes_no_cycle`.
