# ALTER COLUMN TYPE dropped the implicit casts of columns in a CHECK or an index

**Found by** an independent tester of clients (a model).

**How it showed.** After `fare` went from `numeric` to `bigint`, `CHECK (refunded / fare <= 0.5)` admitted (90, 100), because the division had become an
integer one. A unique index on such a quotient made ON CONFLICT DO NOTHING drop a distinct row.

**Cause.** Before a type changes, the stored text got the casts of its literals and of `varchar` columns only. PostgreSQL keeps those of all operands.

**Fix.** The binder records the conversion of each node of the syntax tree, and each becomes a cast. The exceptions are the operators that PostgreSQL has
for two integer, two float or two time types, where this binder converts an operand and PostgreSQL does not. A change between `text` and `varchar` counts
too if the expression has a `char(n)` operand.

**Measured.** 1,500 random combinations of a CHECK, its column types and a change were compared with PostgreSQL 15. The first version differed in 8, all with `char(n)`,
which led to the rule for `text` and `varchar`. Casting every `char(n)` operand of IN to `bpchar` was wrong too: PostgreSQL has that effect only for a change to `varchar`.

IN, BETWEEN and CASE were [corrected later](altered-type-keeps-shorthands.md), as was [the conflict target](conflict-target-misses-partial-index.md).

**Test.** `tests/sql/scripts/altered_operand_types.sql`.
