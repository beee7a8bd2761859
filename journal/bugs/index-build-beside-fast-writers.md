# CREATE INDEX CONCURRENTLY did not end beside fast writers

**Found by** a developer (a model), as the open part of [concurrent-ddl-blocks-writers.md](concurrent-ddl-blocks-writers.md).

**How it showed.** Beside one session that inserted 20,000 rows a statement, a build on 500,000 rows had not ended after 45 s.

**Causes.** Each round applies what was committed during the previous one, and nothing slowed the writers. Also, a bulk insert leaves
only a key range in the undo, so with scattered keys every round indexed the whole table again.

**Fix.** `WriterThrottle` compares, within a round, the steps that the build has taken with those that new commits will need. After the
backlog has grown in three samples, it takes the provisional SHARE lock whenever the build is less than twice as far as the writers. It waits
for at most 0.5 s and holds for at most 0.75 s. A cancel or a takeover releases that lock as it does the final round's. While a build runs,
the primary keeps an undo record for each key inserted into its table, up to 1/64 of `transaction_memory_limit` for each transaction.

**Attempts.** The time of the build and the longest single-row UPDATE beside it, with 20,000 rows a statement. One run each, on a busy machine,
with samples 100 ms apart; they are now 30 ms apart.

| | 1 inserter | 3 inserters | 2 with random keys | 3 updaters |
|---|---|---|---|---|
| No throttle | over 45 s, 0.08 s | over 45 s, 0.11 s | over 45 s, 0.07 s | over 45 s, 0.07 s |
| Throttle by applied rows, unbounded pauses | 7 s, 0.12 s | over 150 s, 0.8 s | not run | over 150 s, 6.3 s |
| Also bounded pauses, and undo records for inserts | over 70 s, 0.44 s | over 70 s, 0.9 s | over 70 s, 1.3 s | over 70 s, 1.1 s |
| Throttle by steps instead | 10 s, 0.35 s | over 45 s, 1.0 s | over 45 s, 1.2 s | over 45 s, 1.1 s |
| Also the final round inherits the lock and its timeout | 8 s, 0.36 s | 30 s, 0.8 s | 15 s, 1.5 s | 18 s, 1.3 s |

Counting rows left the writers unthrottled while a round collected keys and looked for their old entries. Giving the final round only the throttle's
timeout did not help. A trace showed short rounds, and then failed attempts to lock. The likely reason is that the writers which the
throttle had just admitted had no write id yet, and so looked like the blockers of the previous attempt.

**Cost.** Writers that are faster than a build now wait, as above. Bulk inserts beside a build use more memory. No format changes.

**Large transactions.** The lock admits whole transactions, so the build still fell behind if one from each writer took it longer than a pause. A longer pause would stop every writer.
Instead, the reply to a commit of 100 or more rows waits until the build has done twice the work that it has added, or has nothing left to do. A wait before the commit was rejected by reasoning:
the build would wait for that open transaction, and then have its rows as a new backlog. A commit across pairs is not delayed, because its other branches would keep their locks.

**The first scan** at first throttled nobody, because its sort has no point at which to release the lock. A writer that was n times as fast as the build
therefore made it take about 2n times as long, and a takeover repeated that on the grown table. A timer of the write thread now releases the lock, so the scan
counts its rows like a round. The first draft of the takeover test
kept its writer running until the build ended, and timed out after 120 s. That was no hang. In a traced run, the 800 slow rows at the kill became 10,700
during the repeated scan and 17,450 by the end, which took 29 s, and the table check computes every key again. The test keeps its writer running,
and took 57, 62 and 63 s in three runs.

**Tests.** `test_build_ends_beside_*`, `test_first_scan_keeps_up_with_a_writer_that_is_faster`, and
`test_interrupted_build_stops_throttling`, in `tests/fault/test_concurrent_index.py`.
