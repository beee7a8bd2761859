# `SET TIME ZONE INTERVAL '2' HOUR` set an offset of two seconds

**Found by** an independent tester of values and functions (a model).

**How it showed.** `'2024-07-01 10:00'` was then stored as 09:59:58 UTC.

**Cause.** The parser passed on the literal without the fields of its type, and a bare number counts seconds.

**Fix.** The parser reads the interval with its fields and precision, and passes on the result.

**Test.** `tests/sql/scripts/time_input.sql`.
