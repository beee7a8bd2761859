# Parallel scans and batches

## Problem

A report ran on one worker, against three processes in PostgreSQL. Its result must not depend on timing, because a spilled cursor is
[run again](spilling.md) after a takeover.

## Decision

A scan is cut into key ranges. Query threads take them in order, run the filters, joins and partial aggregates of each on the statement's snapshot,
and the statement reads the results in the order of the ranges. Rows, their order and the first error are therefore those of a serial run. Sums of
floats are not divided, because their rounding would depend on the ranges.

Idle session workers were the first plan. But a worker is idle only until its next request, which would then share the thread with the report. So
query threads are separate, and by default take at most half of the cores.

2 million rows, 8 query threads, best of 3 on a machine with a load average above 60. PostgreSQL 18 has 2 parallel workers. In ms:

| Query | Serial | Parallel | PostgreSQL |
|---|---|---|---|
| `count(*)` | 65 | 20 | 54 |
| Few groups | 388 | 96 | 174 |
| Groups of days | 605 | 191 | 796 |
| Star join | 507 | 186 | 411 |
| Join of frequent values | 1143 | 375 | 402 |
| Top rows without an index | 385 | 84 | 118 |
| Substring search | 395 | 104 | 493 |
| 200,000 groups | 557 | 618 | 1283 |

With many groups, merging the partial states costs as much as aggregating the rows. Partial hash aggregation therefore needs 8 rows for each group.

## Batches

Dependent cache misses in hash tables took 57% of the samples of the star join and of an aggregation with many groups. Passing batches between all
operators would not remove those, and would change the state that cursors serialize. So only the lookups are batched: an operator that will read
its whole input reads 32 rows ahead once its table has 4,096 keys, and prefetches their entries.

That lowered the primary's CPU time by 40% for the star join and by 27% for the join of frequent values, in one run each. Their elapsed times did not
change at a load average of 200.

`count(DISTINCT x)` runs as two aggregations, of which the first can use an index and query threads: 371 ms before, 101 to 136 ms after.
With `GROUP BY`, the same rewrite raised the time from 456 to 723 ms, and is not used.
