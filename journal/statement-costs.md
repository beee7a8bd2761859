# The CPU time of ordinary statements

## Problem

sysbench ran at 1.07 times PostgreSQL's rate, and only the booking workload's statements had been tuned. `bench/shop` has 35 others.
All got good plans, and the simple protocol cost as much as prepared statements. But seven took longer than in PostgreSQL 18.

## Method

The machine had a load average of 20 to 50, and one binary's times varied by a factor of 1.5. It has no performance counters.

- Reads: user CPU time of the whole primary, with polling off and 12 pgbench clients on uniform keys, in alternating runs of 1 s.
- Writes: instructions of `sql_benchmark` under callgrind, and shares of `perf` samples.

## Reads

Times are in µs a statement. A row's gain includes that of the first change, and those of the sorts include the rows above them.

| change | statement | before | after | PostgreSQL |
|---|---|---|---|---|
| A worker prefetches whole cells and the next leaf | `range-sum` | 26, 31, 25 | 22, 23, 14 | 60, 53, 47 |
| A long string reuses its slot's allocation, and consecutive slots are the output row | `range` | 39, 50, 48 | 36, 30, 39 | 90, 87, 62 |
| Sort keys are scanned 8 bytes at a time and copied once | `range-order` | 73, 82, 73 | 60, 54, 52 | 87, 104, 79 |
| Small hash tables grow 16-fold | `range-distinct` | 100, 110, 90 | 62, 66, 58 | 116, 105, 92 |
| A worker's prefetches overlap, and it remembers their leaves | `left-join-group` | 104, 150, 134 | 78, 114, 95 | 244, 185, 234 |
| Numerics of one scale are added directly | `group` | 195, 235, 206 | 157, 201, 186 | 334, 329, 349 |
| Time units are found by hash | `group-by-day` | 913, 925, 857 | 463, 504, 527 | 563, 676, 581 |
| LIKE searches for the byte after `%` | `like` | 514, 471, 454 | 182, 194, 174 | 412, 391, 403 |
| That, and vectorized case mapping | `ilike` | 566, 532, 585 | 270, 250, 259 | 548, 567, 599 |
| The transition table runs any fragment, in both directions | `regex-groups` | 622, 702, 676 | 143, 148, 115 | 691, 791, 664 |
| Inlined character tests, and no copies of keys | `jsonb` | 631, 485, 496 | 447, 454, 406 | 507, 440, 495 |
| Inlined character tests | `json-output` | 356, 383, 311 | 233, 283, 207 | 372, 328, 330 |
| OFFSET fetches no skipped row (separate runs) | `offset` | 158, 148, 136 | 29, 32, 33 | 120, 132, 129 |

A join with a line comment took 127 µs instead of 20, because the literal scanner declines it and so it is planned each time. Block
comments, which frameworks add, are now scanned. Line comments and `E''` strings still are not.

## Writes

| change | measure | before | after |
|---|---|---|---|
| Write sets in blocks of 16 ids; running totals in the transaction; an inline first log chunk | Instructions of an UPDATE and its commit | 38,100 | 36,100 |
| An UPDATE skips unchanged indexes | Its instructions in encoding keys | 1,530 | 480 |
| A filter spares the search for a covering lock | Lock table's share of `engine_benchmark`, % | 6.8, 7.5, 7.1 | 6.9, 6.4, 6.9 |
| | Its instructions for one UPDATE, with no other lock | 1,830 | 1,980 |
| The blocks and the filter | Share of locks and versions in TPC-B-like: write thread, % | 29, 28, 30 | 24, 23, 25 |
| | The same on the standby | 40, 39, 43 | 34, 36, 34 |
| A follower prefetches for the next 16 writes of a frame | Share of trees, locks and versions on the standby, % | 44, 42, 42 | 43, 39, 39 |

The last change and the filter are close to the noise. The profile is now flat: no function of the executor, the trees or the lock table
has 2% of the write thread.

## Not built

- **Formatting rows straight from the leaf.** Copying, decoding and output together take about 11% of a worker in the booking mix, and
  a third of that could go. The leaf would stay latched during formatting.
- **No lock entry for an uncontended UPDATE**, which its write set locks anyway. It would save an estimated 5% of the write thread, but
  every locking read would then search its range for writers.
- **DISTINCT by sorting** when an ORDER BY follows. Without statistics, that could sort a million rows for five values.
- **Moving a grown cell** instead of shifting its neighbours, which takes 1,700 instructions. The leaf would need a compaction after
  about five updates.
