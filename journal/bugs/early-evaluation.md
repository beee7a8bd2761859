# Conditions and arguments ran on rows that should not have reached them

**Found by** independent testers (models) of queries and of access control.

| How it showed | Cause | Fix |
|---|---|---|
| A condition on `EXCEPT` brought back a removed row | It was pushed into both inputs, and told equal values apart | It stays above |
| A query on a view failed on a row that the view hides, and the error showed its value | The view was merged, and the outer conditions ran first | See below |
| 22012 from an aggregate or a `UNION ALL` column that nothing reads | Only plain outputs were pruned | Calls and union columns are too |
| 22012 from `lag` or `first_value` on a row that no result uses | Arguments were evaluated for every row | They are evaluated on demand |

## Views

PostgreSQL orders conditions by cost, and protects only a `security_barrier` view, which it never merges. Holdfast has no such option.

| Option | Result |
|---|---|
| The view's conditions first | Fixes a view of one table. With a join or a subquery, the outer condition still runs in the scan |
| Never merge a view that hides rows | Safe, but `lower(email) = $1` loses its index, and a serializable query then locks whole tables |
| Both, by what can fail | Chosen. Conditions that cannot fail go first and anywhere. The others run from the inside out, and keep a view with joins from being merged |

A list of conditions now also stops at the first NULL, since a NULL in the guarded column leaked the row otherwise.

**Cost.** On a view with joins, a condition outside the short list in `condition_order.cpp` used no index, until
[prefilters](view-condition-scans.md) were added. A value window function decodes
the row that it reads. Neither was timed.

**Tests.** `tests/unit/sql/scripts/evaluation_order.txt`, `ViewConditionsTest`, and `test_expressions_are_evaluated_as_often_as_in_postgres`.
