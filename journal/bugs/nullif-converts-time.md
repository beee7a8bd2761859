# NULLIF converted a date or a timestamp to the other argument's type

**Found by** an independent tester of values and functions (a model).

**How it showed.** `NULLIF(timestamp, timestamptz)` was a `timestamptz`, so 02:30 in a daylight-saving gap was stored as 03:30.

**Cause.** NULLIF returns its first argument as the equality operator takes it. PostgreSQL has an operator for each pair of these types, whereas
Holdfast casts.

**Fix.** For these types only the comparison gets the cast. `time` against `interval` is still converted, as in PostgreSQL.

**Test.** `tests/sql/scripts/expression_types.sql`.
