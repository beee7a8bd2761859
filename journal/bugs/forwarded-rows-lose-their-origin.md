# A row that another pair stored had neither its role nor its COPY line

**Found by** an independent tester (a model).

**How it showed.** A `SECURITY DEFINER` function's row failed with 42501 on its index's function, or got another index key if that function read a table with row-level security. A duplicate in `COPY` named no line.

**Cause.** A `RowBatch` had only the rows, and its pair used the session's role.

**Fix.** A batch has the role, and each row of a `COPY` its line.

**Test.** `tests/distributed/test_row_origins.py`.
