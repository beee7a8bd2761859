# An inner JOIN USING always returned the left input's value

**Found by** an independent tester of queries and DDL (a model).

**How it showed.** It returned `20` for `20.00`.

**Cause.** PostgreSQL prefers the input that needs no conversion, and the binder did not.

**Fix.** It now does.

**Test.** `tests/sql/scripts/expression_types.sql`.
