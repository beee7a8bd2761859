# Comparing a date after the year 294276 with a timestamp failed

**Found by** an independent tester (a model).

**How it showed.** `date '2202020-10-05' > timestamp '2020-10-05'` failed with 22008, as did `'294276-12-31 24:00 Asia/Tokyo' IN (day, utc_time)` in a view.

**Cause.** PostgreSQL has an operator for each pair of these types. Here the binder casts one operand, and that cast checks the range.
And a stored literal that several comparisons share was read as all three types, also as one that none of them has.

**Fix.** The operand of a comparison has a cast of its own. It maps a value outside the range to one between the finite timestamps and the infinity on that side.
Both operands keep one type, so hash joins and index ranges work as before, which operators for mixed types would have lost. A shared literal is read only as the types that accept it.

**Cost.** The cast of a comparison no longer equals an explicit one. As in PostgreSQL, only `day::timestamp = $1` matches an index or a `GROUP BY` on `day::timestamp`.

**Test.** `tests/sql/scripts/distant_dates.sql`.
