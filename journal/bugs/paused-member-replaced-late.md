# A member that was paused 95% of the time was replaced late, or never

**Found by** one run of `test_member_that_is_mostly_paused_is_replaced[standby]` at a load average of 128, and by one of 600 seeds of the simulator's scenario
`lasting`. Neither left a log, and the seed takes another course on later builds. So I searched for faults with these symptoms, and found two.

## Busy disks hid a paused member

**How it showed.** With syncs of 15 ms on all three nodes, a standby that was paused for 95 ms of every 100 was still a member after 5 s, in 4 of 4 runs with 15 to 30 ms.
The first guess, a lack of CPU time, was wrong: with 10 or 24 busy loops on the cluster's two cores, the test passed in 8 of 8 runs.

**Cause.** A pair's latency is the highest of its syncs and round trips, and the spare had to make it four times as low. Statuses are 50 ms apart, so that pause
measures only 50 to 60 ms at first. Any sync of 15 ms then outweighed the spare's much shorter round trips.

**Fix.** If the round trips alone would be four times as short, the whole latency needs to fall only by half. That is also the most by which a resignation may slow
a pair, so none is undone.

## A paused primary found no spare

**How it showed.** In a sweep of 1,199 simulated runs with periods of 90 to 240 ms, the slowest 22 had periods of 124 to 139 ms. They took up to 4.7 s instead of 2.5 to 2.85 s.

**Cause.** The primary had already judged itself slow. But a spare qualifies only if it has acknowledged something that was sent within 125 ms, and that age included the primary's own pause.

**Fix.** The age leaves out the primary's pauses, like its other timeouts. The slowest run of the sweep now takes 3.0 s.

**Cost.** Right after a pause, a primary without a standby may start to admit a follower that has died meanwhile, and cancels that within `failure_timeout`.

**Tests.** `MemberReplacementTest.StandbyThatIsMostlyPausedLeavesThePairWhileAllDisksAreBusy` and `MemberReplacementTest.PrimaryThatIsAlmostAlwaysPausedLeavesThePair`,
whose third seed fails without the fix.
