# The time in `2024-01-15-10:30:00` was taken for a zone offset

**Found by** an independent tester of values and functions (a model).

**How it showed.** A `timestamp` column got midnight, without an error. PostgreSQL refuses the input with 22007.

**Cause.** An offset was accepted directly after any date.

**Fix.** A hyphen directly after the date is an error, unless the date starts with a digit and is separated by slashes or points. My first
idea, to require a time before every offset, would have refused `01/15/2024-09:05` and `2024-01-15 -05`, which PostgreSQL accepts. A `T` without a time is
now refused too.

**Tests.** `tests/sql/scripts/time_input.sql` and `test_accepted_times_match_postgres`.
