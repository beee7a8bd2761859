# Conditions, errors, `pg_locks` and EXPLAIN showed rows that a policy hides

**Found by** an independent tester (a model).

**How it showed.** A function in `WHERE` got hidden rows and printed them. A constraint's error, a lock's key and an estimate showed their values. A
domain's CHECK failed on rows that the query excludes.

**Cause.** Four places asked only for SELECT on the table. Prefilters and the sampling of statistics relied on catching seven classes of errors, and
nothing can catch a notice.

**Fix.** `can_see_all_rows` decides for all four. No prefilter or sample passes a row to a routine, and every class of errors counts as a data error
unless it concerns the session or the node. The first attempt also omitted correlated subqueries from prefilters, which made a lookup lock unrelated
rows; now a routine in such a subquery fails inside the guard. **Cost:** a role that policies restrict plans without samples of that table, and a
condition with a routine uses no index below a view with a join.

**Test.** `tests/sql/test_hidden_rows.py` and `tests/sql/scripts/planner_assumptions.18.sql`.
