# Volatile calls in window keys and group keys ran once for each mention

**Found by** an independent tester of the planner (a model), as a regression of the fix in [equal-expressions.md](equal-expressions.md).

**How it showed.** Two calls over `WINDOW w AS (ORDER BY sum(random()))` saw different orders. A volatile `generate_series` that was a
group key, and also a part of an output, multiplied the rows.

**Cause.** Volatile calls no longer share a result, and only the keys of `ORDER BY`, `GROUP BY` and `DISTINCT ON` were matched again,
with whole outputs.

**Fix.** Window keys match outputs and each other, in either order of binding. A set-returning group key also matches inside an
expression, as any other group key does. No cost is known.

**Test.** `tests/unit/sql/scripts/volatile_keys.txt`, recorded from PostgreSQL.
