# A condition on a parameter did not guard a cast in the ON clause of an outer join

**Found by** an independent tester of the planner (a model).

**How it showed.** `LEFT JOIN offer ON $1 <> '' AND offer.id = $1::int` failed with 22P02 for an empty string.

**Cause.** In `WHERE`, a condition that reads no column runs before the join. In `ON`, it became a filter of the inner scan, which evaluates its keys first.

**Fix.** It also runs before that scan starts, and before the keys of a hash join.

A later tester (a model) found that `FULL JOIN` still failed: it keeps all `ON` conditions in the join, where the first fix did not look.
They now guard the hash keys of both its inputs.

**Cost.** It is evaluated once more for each outer row, and in a full join for each key of either input. Not timed.

**Test.** `tests/sql/scripts/constant_guards.sql`.
