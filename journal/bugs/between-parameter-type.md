# A parameter in BETWEEN failed with 42P08 if the bounds had different types

**Found by** an independent tester of queries and DDL (a model).

**How it showed.** `$1 BETWEEN 1 AND smallint_column` was refused.

**Cause.** The operand was bound once, so the second comparison still saw it as untyped, and deduced another type.

**Fix.** Each comparison sees the type that an earlier one has deduced.

**Test.** `tests/sql/scripts/expression_types.sql`.
