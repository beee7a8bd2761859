# A loop over no rows violated a NOT NULL domain

**Found by** an independent tester (a model), in a review of the [fixes of PL/pgSQL's values](plpgsql-values.md).

**How it showed.** `FOR` over an empty table failed with 23502 if its row variable had a field of a `NOT NULL` domain.

**Cause.** That fix made an empty loop assign NULLs, as PostgreSQL does. `assign_row` checked them like the fields of a real row, which
PostgreSQL does not. `SELECT INTO` and `FETCH` without a row took the same path.

**Fix.** `assign_row` checks no domain of a row variable if there is no row. Scalar targets are still checked.

**Test.** `tests/sql/scripts/missing_rows_and_domains.18.sql`.
