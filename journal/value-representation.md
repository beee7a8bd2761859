# Value representation

## Problem

A booking decodes, locks and prints 250 rows, and the engine has a few microseconds for a statement. An
allocation or a virtual call for each column would use most of that. Results must still equal PostgreSQL's to the
last digit. The alternatives below were rejected by reasoning; only the chosen design was built and measured.

## Decisions

**A value is 24 bytes and owns its data.** 16 bytes would put every `uuid` and `interval` on the heap, because
each needs 16 bytes plus a tag. Views into pages are cheaper still, but a task can suspend at any lock wait, after
which the page may be gone. Strings of up to 22 bytes are inline, which covers every string in the booking workload.
Longer ones share a non-atomic reference count. The SQL type is in the plan, so widening an integer costs nothing.

**A numeric is an int64 with a scale, or else its output text.** Arithmetic tries `__int128` and falls back to
`cpp_int`. Holding large numbers as text makes their storage and output trivial, and their arithmetic quadratic.
GMP would be faster, but it allocates temporaries on the stack, which is a small fiber stack here. We lowered
PostgreSQL's limit of 131,072 integer digits to 16,384 instead, to bound one uninterruptible operation.

**jsonb is its normalized text.** Operators scan it in place and share their code with `json`. Output is a copy,
and a large document never expands into a tree. The cost is that a key lookup is linear in the document, where
PostgreSQL's binary format has a binary search. Revisit this if queries filter large documents.

**Keys and rows have different encodings.** A key must make equal values equal bytes, so it loses the scale of a
numeric and the padding of `char(n)`. The row encoding is exact and self-describing, so NULL is one byte and needs
no bitmap. The key's integer tags are disjoint from all other first bytes, so the inline decoder never reads the type.

## Measurements

Range of five runs of a loop over the library functions, g++ 12 `-O2`, on a shared AMD EPYC with 32 cores at a load
average of 65. The data was in cache.

| Operation | Result |
|---|---|
| Size of a `seat_legs` row's four key columns and four other columns | 6 and 13 bytes |
| Decode those eight columns | 18 to 31 ns |
| Print an integer | 17 to 28 ns |
| Print a `timestamptz` | 235 to 338 ns |
| Multiply two small numerics | 30 to 31 ns |
| Multiply numerics of 32,767 and 16,383 digits | 29 to 34 ms |
| Resolve `int4 = int4`; `varchar = unknown` | 0.19 to 0.34 µs; 2.3 to 2.9 µs |
| Construct the registry | 0.26 to 0.49 ms |

Printing timestamps has headroom. It uses Abseil's general calendar and appends field by field, but it was not
profiled.

## Wrong guesses

Besides the recorded cases in `tests/unit/sql_types/data`, 17,131 generated expressions ran once against PostgreSQL
15. They covered seven operators on every pair of 22 types, every cast between those types, and random numerics,
timestamps, intervals and documents. 97 differed.

- We assumed that `std::to_chars` prints the same shortest digits as PostgreSQL. In 10 cases it was shorter
  (`6.023911675571698e+16` against `6.0239116755716976e+16`). The binary values were equal, so we kept it.
- In 82 cases PostgreSQL rejected an interval with both fractional seconds and milliseconds. We add them.
- `quote_literal` casts its argument to text rather than printing it, which matters for `bool` and `char(n)`. Fixed.
- The other three were `array_agg` of an array or of an untyped literal, which we refuse.

The recorded cases also showed that `to_char` rounds a float half to even but a numeric half away from zero.
