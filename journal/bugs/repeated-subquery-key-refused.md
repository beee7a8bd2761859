# A subquery in the select list did not match the same one in GROUP BY or ORDER BY

**Found by** an independent tester of clients (a model).

**How it showed.** `SELECT id IN (SELECT ...) ... GROUP BY id IN (SELECT ...)` failed with 42803, and with `DISTINCT` and `ORDER BY`, with 42P10.
PostgreSQL's dump of a view with `GROUP BY 1` has that form.

**Cause.** Subqueries are matched by a description of their structure, which left out `IN`, `ANY` and `ALL`, functions in `FROM`, windows,
set operations and references to `WITH` queries.

**Fix.** The description covers them. A subquery that is volatile, locks rows or has its own `WITH` clause still matches only by position.

**Cost.** None measured.

**Test.** `tests/sql/scripts/repeated_subqueries.sql`.
