# A second ALTER COLUMN TYPE kept the cast that the first one wrote

**Found by** an independent tester of the fixes (a model). It was a regression of [the fix for operand casts](altered-type-drops-operand-casts.md).

**How it showed.** After `amount` went from `smallint` to `int` and then to `numeric`, `CHECK (coalesce(amount, 0) >= 0)` admitted -0.40, and a unique index
on that expression took 1.20 and 1.40 for duplicates.

**Cause.** The first change stored `amount::int`. That converted nothing while the column was an `int`, and rounded after the second change.
PostgreSQL discards such a cast whenever it binds an expression.

**Fix.** A type change omits each cast whose operand has the target's type and modifier before the change, also one that the user wrote. The cast of an ARRAY
constructor moves to the elements that need it.

Random chains of two and three changes, compared with PostgreSQL 15, led to three more corrections. A change of only the type modifier also omits such casts.
An array of `char(n)` counts as a `char(n)` operand. And the arguments of AT TIME ZONE, SUBSTRING ... FROM and similar syntax get no cast, except for literals.

**Still open.** `date + days` does not keep the cast of a `smallint` operand to `int`, so a change of `days` to `bigint` fails with 42883.
PostgreSQL stores an IN list as an array of one type, so `NOT IN (0.1, 1)` differs after a change to `real`, as does a list of strings after `char(n)` went to `text` and back.

**Also open.** A tester of this fix (a model) found that a redundant cast of an `ARRAY` constructor is kept if it has a modifier, as in
`ARRAY[amount]::numeric(6,1)[]`, and then rounds. `test_known_differences.py` has it as an expected failure; no fix has been tried.

**Test.** `tests/sql/scripts/repeated_type_changes.sql`.
