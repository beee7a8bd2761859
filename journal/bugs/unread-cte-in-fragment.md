# An unread CTE with an outer column crashed several pairs at once

**Found by** an independent tester (a model).

**How it showed.** In a distributed database, `EXISTS (WITH c AS (SELECT outer_column) SELECT ...)` ended the primary of each pair that got the query.

**Cause.** A fragment may read no CTE, so its statement drops them all. A subquery still listed its correlated CTEs, to reset them for each outer
row, and the planner followed those indexes.

**Fix.** A statement without CTEs resets none. Keeping the CTEs was rejected, because routing would then see their tables.

**Test.** `tests/distributed/test_unread_ctes.py`.
