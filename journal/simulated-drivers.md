# Driver traffic and coverage marks in the simulator

## Problem

The simulated clients sent only Query, or an unnamed Parse, Bind, Execute and Sync without parameters. No random fault
met a named statement, a Describe, a suspended portal or a pipeline, and the request path was about to be rewritten.
Recovery paths were recognized by log substrings, and no test read the counts.

## Clients

One driver chooses each feature independently, instead of imitating particular drivers, so it also produces
combinations that none of them sends today. It records the replies that each message calls for, which detects a
message that a takeover drops or repeats.

Only the transfer, bulk and pipeline sessions split a statement into several requests, with pauses in which faults
and the digest comparison can fall. The commit probe keeps to one request: its latency limits are those of one request.
An autocommit SELECT is never split, because it would then take locks.

Found:

- An unnamed portal whose row limit equalled its row count was reported as suspended and then dropped at Sync, so the
  next Execute failed with 34000. 46 of the first 60 seeds failed. The rewritten request path keeps the portal.
- In the rewritten path, 1 seed of 1,700 ended with different digests. A frame was sealed between Parse and Execute,
  and the Execute started a transaction and waited for a lock without marking its session as changed. A scripted
  test with 300 ordinary waiters did not reproduce it, because a task checks its time budget only at every 32nd call.
  Varying the number of Parse messages before the Execute does.

## Marks

`CoverageTest` runs seeds until every mark is reached. Fixed seeds for rare marks were rejected, because any change of
the product changes what a seed does. At first the test took 83 s: a WAL was replaced after an interrupted install 22
times in 1,500 seeds. A mark between the two steps of the install, at which faults are aimed, cut that to 9 s.

No seed of 1,800 reached a copy after a diverged checkpoint or after a forced promotion, so those marks are exempt.
