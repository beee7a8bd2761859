# A keyless query of a view or under a policy gathered the whole table

**Found by** an independent tester (a model).

**How it showed.** A lookup of one row of a 90 MB table failed with 54000 through a view. So did `EXISTS (SELECT * ...)` and `LIMIT 1 OFFSET 1`. With `SKIP LOCKED` and no `LIMIT`, such a query locked all rows that it had gathered.

**Cause.** The split precedes the planner, which merges derived tables, and did not look into them. Quotas of locked rows needed a `LIMIT`.

**Fix.** A fragment now includes plain derived tables and inlinable CTEs together with the outer conditions, so the planner's rules for hidden rows apply as on one pair. Sorted, grouped and `UNION ALL` views get copies of the conditions that cannot fail. `EXISTS` needs one row, and `OFFSET` is added to the `LIMIT`.

A query with `SKIP LOCKED` and no `LIMIT` uses quotas if it can reject gathered rows. It does not start again when another worker takes a candidate, because in a busy queue it would never finish.

A view with `DISTINCT` or a window got no such copies at first. It now gets those that the planner would move into it on one pair: any for `DISTINCT`, and comparisons of the keys of `DISTINCT ON` and `PARTITION BY`.
No condition can move below a `LIMIT`, but each pair applies that `LIMIT` itself.

**Test.** `tests/distributed/test_fragments.py`.
