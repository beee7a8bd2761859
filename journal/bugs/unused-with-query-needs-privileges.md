# An unused WITH query needed privileges

**Found by** an independent tester of limits (a model), in a comparison with PostgreSQL.

**How it showed.** `WITH unused AS (TABLE trains) TABLE seats` failed with 42501 for a role that may read only `seats`.

**Cause.** The binder added the privileges of every table that it resolved to the statement.

**Fix.** A WITH query keeps its privileges, and the list of WITH queries that it reads, until the statement refers to it. One that writes always counts.
Copying the privileges at each reference would have been shorter, but quadratic for a chain of WITH queries.

PostgreSQL 15 still checks a materialized WITH query whose only readers are unused. Holdfast does not, and neither runs it.

**Test.** The statements with `WITH` in `test_statement_needs_exactly_its_privileges` of `tests/sql/test_roles.py`.
