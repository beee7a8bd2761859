# After ALTER COLUMN TYPE, IN, BETWEEN and CASE compared in other types than in PostgreSQL

**Found by** independent testers of earlier fixes (models).

**How it showed.** `CHECK (rate NOT IN (0.1, 1))` refused 0.1 after a change from `numeric` to `real`. A redundant `ARRAY[amount]::numeric(6,1)[]` in a
unique index began to round, so `ON CONFLICT DO NOTHING` dropped a distinct row. `date + days` refused a change from `smallint` to `bigint` with 42883.

**Cause.** [The casts](altered-type-drops-operand-casts.md) were written into the text as the user gave it, with one conversion for each node. PostgreSQL stores
IN as a typed array and single comparisons, BETWEEN as two comparisons, and an array's cast on each element. Apart from that, every arithmetic operator counted as one that takes
two integer types, although the binder has those operators itself and records no conversion for them.

**Fix.** The text is first expanded in that way, and bound again. The binder also applies an array's modifier to each element, so that a conflict target
still matches. My first version moved that cast only if it was redundant, and a tester of the fix (a model) showed a 42P10 when it became so. The comparisons of a CASE with an operand get no casts, as in PostgreSQL. The special rule for `char(n)` in IN is gone.

The report that `power(90, 30000)` differs after a change had another cause: the result has more digits than the documented limit of `numeric`.

**Cost.** The catalog shows the expanded text. Nested tests repeat their operands, so a change fails with 54001 if that adds over 1 MiB.

**Tests.** `tests/sql/scripts/altered_shorthands.sql` and `test_type_change_limits_the_repetition_of_nested_operands`.
