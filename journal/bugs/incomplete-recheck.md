# The READ COMMITTED recheck skipped subqueries, outer joins and sorted outputs

**Found by** three independent testers (models) of queries and isolation.

**How it showed.** Two updates guarded by `NOT EXISTS (SELECT FROM jsonb_array_elements(sales) ...)` sold one seat twice, and a cleanup
deleted a booking that had just been paid. After a wait, `FOR UPDATE` returned joined, lateral and sorted columns of the old version, and
`FOR KEY SHARE` returned a row that no longer matched.

**Cause.** The recheck tested only the conditions that read a locked table directly. The planner turned more subqueries into joins than
PostgreSQL does, and so moved their references to the locked row to where no condition tested them.

**Fix.** In a query that locks rows, a subquery becomes a join only if it reads outer columns in its own `WHERE` alone; any other stays a
filter, which runs again. `recheck_builder` tracks the slots that depend on locked rows through outer joins and lateral items, and
computes them again, and so the volatile outputs. The operator restores those slots before it advances the join below. `FOR KEY SHARE`
takes the new version if it had to wait.

Running a lateral item again was rejected: it may yield several rows, or another row than the one that PostgreSQL keeps. As there, a plain
`NOT EXISTS` is an anti-join that is not tested again, and a function or an aggregate in `FROM` keeps its row. For an outer join inside a
lateral item, PostgreSQL 15 kept a column whose `ON` clause no longer held; Holdfast returns NULL.

**Cost.** Such subqueries run once for each row in `UPDATE`, `DELETE` and locking queries, as in PostgreSQL. A tester of the fix
found one with a join quadratic: over 8 s instead of 0.08 s for 8,000 rows, because its plan counted on an early match in a whole table.
A correlated join is now chosen by its total cost, which hashes that table once.

**Test.** `tests/unit/sql/scripts/recheck_subqueries.txt`.
