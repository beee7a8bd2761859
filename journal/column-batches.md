# Column batches

## Problem

A grouped aggregate took 220 ns of CPU time for a row, and one with eight numeric aggregates 630 ns. The profile was flat: virtual calls, the
recursive evaluator, and copies of 24-byte values. Cursors serialize the state of each operator, so a redesign of all operators would have touched
the takeover guarantee.

## Options

| Option | Verdict |
|---|---|
| Batches between all operators | Changes the state of cursors, and when rows are locked. Not built |
| Typed vectors with null masks | Faster loops, but a second implementation of each operator and aggregate. Not built |
| Arrays of `Value` below an aggregation | Chosen. An aggregation reads all its input without a pause, so no state is added |

A template turns the lambda that defines an operator, or the class of an accumulator, into a loop. Any other expression runs in the row evaluator, and
any other operator behind an adapter. A hash join stays in the batch only if each outer row needs at most one inner row, so rows keep their order.
Up to 1,024 groups are found by the bytes of their key values, without encoding them.

Of two errors in one batch, either can be reported, as in PostgreSQL with another plan.

## Results

CPU time in ms for 1 million rows, best of 4, on a machine with a load average of 40 to 60. The figures include inline arithmetic and decoding of
small numerics, which were not measured apart.

| Query of `bench/compare` | Rows | Batches |
|---|---|---|
| count | 46 | 35 |
| few groups | 223 | 66 |
| groups of days | 434 | 232 |
| star join | 340 | 147 |
| price summary | 626 | 215 |
| rebates | 107 | 65 |

Sorts, windows, nested loops and groups in index order still process one row at a time.
