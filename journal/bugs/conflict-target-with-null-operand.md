# ON CONFLICT missed a partial index with a NULL operand after a type change

**Found by** an independent tester (a model).

**How it showed.** After `ALTER low TYPE bigint`, `ON CONFLICT (id) WHERE low BETWEEN NULL AND high` failed with 42P10 for an index with that predicate. So did `NOT low IN (1, 2)`.

**Cause.** The constants of a stored predicate keep their types, and those of the target get the column's new type. [The proof](conflict-target-misses-partial-index.md) compared
constants across types only if they were not NULL and not under a NOT. PostgreSQL simplifies both conditions first.

**Fix.** If the proof fails for a conflict target, it is repeated with both conditions normalized: a strict call with a NULL constant is NULL, NOT is applied to the
comparisons, and AND and OR lose their constant operands. The choice of an index for a scan is unchanged.

**Checked.** In 2,000 random predicates with a type change, no target that PostgreSQL accepts was refused. 55 that repeat the index's predicate were accepted although PostgreSQL refuses them.

**Cost.** A second proof for each partial unique index on the target's columns that the first one rejects.

**Test.** `tests/sql/scripts/conflict_predicates.sql`.
