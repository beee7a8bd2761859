# Cost per scanned and per returned row

## Problem

In the booking mix, scanning took 10.5% of the user-mode samples of the primary's engine thread, and
row output 4.9%. A cycle of 15 statements scans 1,000 rows in one search, which rejects 9 of 10 by
the last key column, and returns 250 rows from a cursor.

## Method

One pair with 300 services, pgbench in prepared mode, everything on 8 cores of a machine with a load
average of 30 to 65. CPU times vary by a factor of 1.5 under that load, so the shares of `perf`
samples are the steadier figure. Each share comes from a 4 s run with 5,000 to 8,000 samples.

## Changes

| Change | Symbols | Before | After |
|---|---|---|---|
| Skip keys by their suffix inside the leaf | `Scanner`, `ScanOperator` | 10.5% | 7.0, 7.4, 7.1% |
| `DataRowBuilder` with a local buffer | Row output | 4.9% | 3.4, 3.6, 3.2% |
| Output leaves resolved once; `copy_short_bytes` | Row output, `memmove` | | Within the noise |
| One append for a field description's integers | | | Not measured alone |

Engine CPU time per row in ns, for queries that one path dominates, in three alternating runs. The
newer binary has all of these changes, and also the prefetching of the next leaf.

| Query | Before | After |
|---|---|---|
| Count with an equality on the last key column, 8,000 rows scanned | 34, 54, 51 | 14, 11, 14 |
| 2,000 rows of three integers and a text | 231, 273, 291 | 220, 221, 253 |
| 1,500 rows of one `timestamptz` (local buffer, `std::chrono`, no lookup for UTC) | 381, 292, 370 | 244, 253, 244 |

The suffix is only a hint: an encoded key may end with the same bytes by coincidence, so the filter
still tests each returned row. That keeps types out of the storage layer. A skipped entry needs no
wait for its writer, because no version of that key can pass the filter. The hint does not serve
backward scans, secondary indexes, inequalities or other key columns.

## What failed or was left out

- A prefetch lead that grows by 8 cells a move, up to 128, lowered the scan share from 7.1-7.4% to
  about 6% (5.2-5.5% and 0.7% in a new out-of-line function). It was dropped uncommitted in favour of
  the prefetching at each seek and of the next leaf, which targets the same misses. The two were not
  compared directly.
- Prefetching the next leaf from the skip loop too: 12, 9 and 14 ns a row against 14, 11 and 14,
  which is within the noise.
- Wrong guess: that executions rebuild their operator trees. `PreparedPlan` already keeps idle
  executors, and no allocation site in the executor reached 0.12% of the samples.
- A cached RowDescription could save at most about 0.5%, and would put protocol bytes into
  `StatementDescription`.
- Returned rows remain expensive, and their profile is flat: `memmove` 12%, `add_row` 10%, decoding
  11%, the scanner 5%, `malloc` 6%, over all three nodes.
