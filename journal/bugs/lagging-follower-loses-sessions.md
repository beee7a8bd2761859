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

**Cost.** Up to 256 MiB on each member while a follower is behind.

**Test.** `test_spare_that_falls_behind_keeps_its_sessions` in `tests/fault/test_rejoin.py`. The order of loads has no test of its own.
