# A function with a RETURN body took the collation of its call

**Found by** an independent tester (a model), in a review of the [fixes of PL/pgSQL's values](plpgsql-values.md).

**How it showed.** `RETURN lower(name)` left `É` unchanged if the argument was a `COLLATE "C"` column. PostgreSQL returns `é`.

**Cause.** That fix gave the call's collation to the parameters of every routine. PostgreSQL resolves a `RETURN` or `BEGIN ATOMIC` body at
`CREATE FUNCTION`, where they have the default collation.

**Fix.** `compile_routine` uses the call's collation only for a body that is a string.

**Test.** `tests/sql/scripts/standard_body_collations.18.sql`.
