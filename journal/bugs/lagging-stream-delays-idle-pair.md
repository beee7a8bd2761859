# A subscriber that was catching up delayed the queries of an idle pair

**Found by** an independent tester (a model). It was a regression of [the priority of a lagging stream](writers-starve-change-stream.md).

**How it showed.** After a burst of writes, `SELECT 1` took up to 128 ms, and 17 ms on average, while a subscriber read the backlog at 10 MB/s. On a busy machine it took up to 1.2 s.

**Cause.** A stream counted as falling behind while its lag exceeded its lowest lag ever, also if nothing was written.

**Fix.** `LagTracker` also requires that, in the last 2 s, the WAL has grown by 1 MiB and by half of what the stream has scanned. The same queries then took up to 5 ms, and 0.5 ms on average.

To require only that the lag has grown was rejected without a run. Writers are unchecked from the end of the priority until the stream's next step, and without a margin those bursts would add up.

**Cost.** The waits last up to 2 s longer than the writes. They also continue while the lag shrinks, if writers add over half as much as the stream reads.

**Tests.** `LagTrackerTest`, two cases of which fail with the former rule. `tests/logical/test_slot_overload.py` shows that the slot is still kept.
