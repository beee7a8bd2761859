# `row_number()` with a frame offset crashed the primary

**Found by** an independent tester (a model).

**How it showed.** A query with `row_number() OVER (ORDER BY n RANGE 1 PRECEDING)` ended the process, and three of them stopped a pair.

**Cause.** Every window function located its frame, which reads other rows. The operator keeps those rows only for functions that use a frame.

**Fix.** Only aggregates, `first_value`, `last_value` and `nth_value` locate a frame.

**Test.** `tests/sql/scripts/ranking_frames.18.sql`.
