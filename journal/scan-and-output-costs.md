# The SQL cost of short statements

## Problem

After [row-costs.md](row-costs.md), a returned row cost about 220 ns, the search 14 us and the lookup
15 us of engine time. All 12 statements of the booking mix use an index on their whole known key
prefix, so the cost was in running the plans. In the lookup, nine serial descents took 34% of the
engine thread's samples. In the search, the scanner and the filter took 29%.

## Method

`sql_benchmark` with 1,000 services. Both binaries ran at the same time on separate cores, because the
machine's load average of 60 to 150 changed the time of one binary by a factor of 1.7 between runs.
Only figures in one row are comparable. Each has three rounds, in us per statement.

| Change | Statement | Before | After |
|---|---|---|---|
| Filter inside the leaf (1) | search | 11.5, 12.2, 12.2 | 9.2, 9.2, 9.3 (a separate run; the point SELECT took 0.56 and 0.57) |
| | 250 rows | 14.6, 14.4, 14.7 | 22.2, 13.5, 13.5 |
| Inlined decoders, direct aggregate arguments (2) | search | 9.2, 9.2, 9.3 | 10.1, 9.1, 9.0 |
| | 250 rows | 22.2, 13.5, 13.5 | 12.9, 13.2, 14.0 |
| Batched prefetch (3), uniform customers | lookup | 6.7 to 8.9, median 7.5 | 5.5 to 8.0, median 6.9 |
| Batched prefetch, 90% of lookups on a tenth of the customers | lookup | 5.2, 5.3, 4.9 | 5.3, 5.3, 5.0 |
| All, with (4) and the new tree nodes | search | 17.4, 22.5, 18.2 | 9.5, 9.4, 11.1 |
| | 250 rows | 24.5, 25.4, 24.4 | 18.0, 18.5, 21.3 |
| | lookup, skewed | 6.9, 7.0, 6.6 | 6.5, 6.5, 6.5 |
| | point SELECT | 0.99, 0.95, 0.96 | 0.84, 0.81, 0.85 |

1. A *run* is the rest of a leaf up to the end of the range, found by one search. The scanner applies
   the filter to it in place, so a rejected entry costs no key copy, bound comparison or interrupt check.
2. This gained nothing measurable here.
3. `ScanPrefetcher` predicts the row keys and the inner keys of up to 8 entries, and their descents
   overlap. Every key is then searched a second time, which cancels the gain for cached data. Trees
   below 10,000 entries and neighbouring keys are therefore skipped.
4. An equality compares the stored bytes with the operand's encoding. The annotated profile had shown
   that a candidate row was bound by the instructions of two general decoders, not by cache misses.
   It was not measured alone.

Row output is not part of `sql_benchmark`. It now chooses each column's encoding once and formats
numbers and times in place. In `engine_benchmark`, `ReplyWriter::add_row` has 3.7% of the samples, which is
about 25 ns a row; the scan has about 40, and the copy into the output row 8.

## Wrong guesses

- That batching the leaf would bring a row to a few nanoseconds. Most of the time was after the
  scanner, in decoding.
- Branch-free decimal output by multiplications in one word. Its dependency chain is about 30 cycles,
  and the next field's address waited for it: two thirds of `add_row`. A digit-pair table, with the
  size from comparisons, lowered that function from 5.3% to 3.7%.
- `callgrind --toggle-collect` gives wrong totals across fiber switches, so `perf annotate` was used.

## Not built

- Buffering the outer rows of a nested loop would prefetch for any join key. It would also read, lock
  and evaluate rows that a LIMIT never asks for. The prediction has no such effect, but it cannot use a
  column that is only in the row behind an index entry.
- A skip scan by seeks. With 10 keys between matches, a seek costs more than the 1.2 ns a key of the
  suffix loop. It would pay for gaps longer than a leaf.
- Decoding straight into the DataRow would save the two copies of each value, about a quarter of a row.
- Keeping a cursor's scan between FETCH statements would save one descent, and needs an executor that
  survives a request.

## What limits each statement now

The lookup spends 55% in descents, 7% in scanning its text for literals, and no more than 3.4% in any
function of the executor. The search is bound by about 100 candidate rows at 30 ns and 1,000 key bytes
in 32 KB of leaves.
