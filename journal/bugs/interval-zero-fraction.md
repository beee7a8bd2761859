# The interval `02:30.0` was read as hours and minutes

**Found by** an independent tester of values and functions (a model).

**How it showed.** COPY of `02:29.9`, `02:30.0` and `02:30.1` stored a value 60 times too long for the second one.

**Cause.** The parser tested whether the fraction was nonzero, instead of whether there was a decimal point.

**Fix.** A number records its decimal point. The same record refuses `1.5:30` and `1.5-2`, as PostgreSQL does.

The seeded comparison that I wrote for this found another misreading: in `3 1.5 months` the bare 3 counted as days, because the test for
"hours follow" searched the rest of the text for an `h`. Now the next quantity itself must be hours.

**Cost.** An index whose definition has such a literal is rebuilt.

**Tests.** `tests/sql/scripts/time_input.sql` and `test_accepted_times_match_postgres`.
