# A follower that fell 32 MiB behind lost its sessions and started over

**Found by** an independent tester at the scale of 40,000 sessions (a model).

**How it showed.** On a busy machine a restarted node needed 33 to 76 s to be ready, and asked for the images several times. A second
failure meanwhile left the pair without a standby for 10.6 s, and about 20,000 commits were refused.

**Causes**, from the logs and from reading.

- Only the standby's frames were kept beyond the 32 MiB of the frame buffer, which is under 3 s at that load. A follower that was
  congested for longer fell back to the WAL, and so discarded its sessions. One that came from the WAL arrived at the oldest frame,
  and was pushed out again by the next.
- A follower preloads the pages of the frames that it is about to apply. Those loads shared one queue with the hints that warm its
  cache, so they waited behind the whole hot set, and each page miss stopped the apply task.

**Fix.** Each follower retains the frames that it lacks, up to eight times the frame buffer, and for 3 s after it disconnects, unless
it is known to be dead. The primary tells the standby the lowest such LSN, so the frames survive a takeover. Preloads go before hints.
[Bulk writers yield](bulk-writers-outrun-followers.md) to a follower that is behind.

The first version kept the frames of a dead follower too. That wasted memory, and a test of a damaged WAL then failed, because the
restarted node no longer read the WAL.

**Result.** One run of `bench/peak --rate-fraction 0.6 --fault pause kill` on 20 shared cores, with the kill 30 s after the pause: no
refusal or error, one image round for each rejoin, and both nodes caught up within 7 s. It had 70,000 cached pages, a fifth of the run
that showed the fault, which has no script and was not repeated.

The run with values of 1 to 20 MB of [the independent check](../independent-check.md) has no script either. An imitation, with a 16 MB
pool, kills, pauses, old and empty disks, and six simulators on its eight cores, did not show its stalls of small requests in either
version. These are single runs of 60 s, from before bulk writers got their 1 s of grace.

| large writers | version | catch-ups from the WAL | longest small request | longest large write |
|---|---|---|---|---|
| 4 | c5539ba | 23 | 0.44 s | 2.4 s |
| 4 | Fixed | 8 | 0.30 s | 2.8 s |
| 10 | c5539ba | 22 | 0.33 s | 4.1 s, with a median of 2.3 s |
| 10 | Fixed | 10 | 0.31 s | 4.4 s, with a median of 2.5 s |

So large writes that saturate the pair still take over 3 s.

**Cost.** Up to 256 MiB on each member while a follower is behind.

**Test.** `test_spare_that_falls_behind_keeps_its_sessions` in `tests/fault/test_rejoin.py`. The order of loads has no test of its own.
