# `holdfast_archive_lag_seconds` started at 0 after a restart

**Found by** the author (a model) of [a related fix](lagging-archive-ends-silently.md).

**How it showed.** While the archive was unreachable, a restart of the nodes reset the lag, which ends its alert for a minute and understates the commits at risk.

**Cause.** The lag is the age of the oldest sample of the published position that the archive lacks, and the samples were only in memory.

**Fix.** From a lag of 3 s, a node stores that sample in `cache/archive-lag`, and its next process starts with it. A thread of its own does so, because the other two may be blocked in the archive.
The WAL has the commits' times too, but only a reachable archive can tell where it ends.

**What remains.** A node that stops within 4 s of the start of the lag, or loses its disk, measures from its next start.

**Test.** `test_lag_continues_after_a_restart`.
