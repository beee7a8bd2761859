# The error of a stale prepared statement followed BindComplete

**Found by** an independent tester (a model).

**How it showed.** After `ADD COLUMN`, postgres.js failed on every later call of a cached `SELECT *`. It prepares a statement again only if the error
precedes BindComplete, as it does in PostgreSQL.

**Cause.** The columns are compared when the execution has its plan, and Bind has no other reason to make one.

**Fix.** Bind and its Execute are one step, whose output is not sent before its end. That error now replaces the whole output. A Bind
without its Execute opens a query, which compares them. For a write it opens nothing, and so at first succeeded; it now describes the statement.

**Test.** `tests/sql/test_stale_statements.py`.
