# The planner removed a needed join, and split a `citext` group

**Found by** an independent tester (a model).

**How it showed.** A LEFT JOIN to an inheritance parent, or to a partitioned table with an incomplete index, lost rows. A comparison as text counted
each spelling of a group alone.

**Cause.** A unique index was trusted for rows that it does not cover. Conditions moved below a grouping or an INTERSECT although they tell equal
values apart.

**Fix.** `covers_all_members` guards both uses of uniqueness, and `treats_equal_rows_alike` both moves. UNION and DISTINCT keep the move, because it
only selects another representative. PostgreSQL 18 itself splits such a group for LIKE, so the test omits that.

**Test.** `tests/sql/scripts/planner_assumptions.18.sql`.
