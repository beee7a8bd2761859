# A zero-based array sorted after the one-based array of its elements

**Found by** a developer (a model), while giving arrays [a lower bound](array-lower-bound.md).

**How it showed.** `'7 8'::int2vector::int2[] < '{7,8}'` was false, and true in PostgreSQL. Sorts, `min` and `max` had the same order.

**Cause.** Comparisons followed the key encoding, in which a one-based array ends with the byte 0 and a zero-based one with 1.

**Options.**

- A new key for zero-based arrays alone cannot work. The key of `[0:0]={"\\x02"}` as a `bytea[]` would have to precede that of `{"\\x02"}` and follow those
  of `\x01` with any number of `\xff` bytes, and only prefixes of the first key do both.
- Swapping the two bytes needs a rewrite of every table and index with an array in its key. We first took this for the only fix, and left the bug open.
- The stored keys can stay if nothing relies on their order for this one pair, whose keys are adjacent. This is the fix.

**Fix.** Comparisons have PostgreSQL's order, and the keys of sorts, which are never stored, swap the two bytes. A range on an array key includes both arrays
with the elements of a bound, and the scan's filter decides. The planner does not take an array key's order for that of `ORDER BY`.

**Cost.** No format changes. `ORDER BY`, `min` and `max` on an indexed array read all rows of the range, also with `LIMIT`. A row comparison narrows a range only up to its first array.
A tester of the fix (a model) measured 114 to 162 ms instead of 1 ms for a page of 100,000 rows, and showed that a serializable query now locks that whole range. The fix stays, because a wrong order is worse.

**Checked.** 6,000 random queries on keys of 8 array types, with ranges, row comparisons, joins, windows and both directions, had PostgreSQL's results.

**Tests.** `tests/sql/scripts/array_bounds.sql`, and `test_array_keys_accept_zero_based_arrays` on the keys of both releases.
