# Comparing a date after the year 294276 with a timestamp failed

**Found by** an independent tester (a model).

**How it shows.** `date '2202020-10-05' > timestamp '2020-10-05'` fails with 22008, as does `'294276-12-31 24:00 Asia/Tokyo' IN (day, utc_time)` in a view.

**Cause.** PostgreSQL has an operator for each pair of these types. Here the binder casts one operand, and that cast checks the range.
And a stored literal that several comparisons share is read as all three types, also as one that none of them has.

**Failed attempt.** Commit 1fcf407 gave the operand of a comparison a cast of its own, which mapped such a value to one beyond the finite timestamps. That cast no longer equalled an explicit one.
A tester of the fix (a model) showed that a released view with `GROUP BY day::timestamptz HAVING day < now()` then failed with 42803, and that comparisons lost an index on `day::timestamp`.
PostgreSQL does the same, but those definitions had worked, and are more common than such dates. So the fix was undone.

**Fix.** The saturating cast is chosen when the resolved tree is lowered, so no stored definition changes, and expression matching treats it as the checked cast.
A group key or an index entry exists only where the checked cast has succeeded, and there both casts agree. Stored trees have meanwhile given a shared literal one constant for each type.

**Tests.** `tests/sql/scripts/distant_dates.sql`, and `test_comparison_matches_an_explicit_cast_in_a_group_key_and_an_index`.
