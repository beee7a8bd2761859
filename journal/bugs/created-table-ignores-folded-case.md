# `CREATE TABLE AS` took the collation of a branch that is never evaluated

**Found by** [a comparison with PostgreSQL 18](name-column-collation.md).

**How it showed.** A column from `CASE WHEN true THEN name ELSE code END` had the collation `C` of `code`, so `upper` left `é` unchanged.

**Cause.** PostgreSQL describes the columns by the plan that fills the table, in which constants are folded. Holdfast used the resolved query.

**Fix.** If an output is a searched `CASE` whose constant conditions select one result, the column has that result's collation. `WITH NO DATA` keeps that of all branches.
The first version also folded for a materialized view, which PostgreSQL 18 does not.

**Remaining.** A simple `CASE`, and one in a derived table or a view, are not folded.

**Tests.** `tests/sql/scripts/folded_case_collations.18.sql`. `test_result_matches_postgres[collation_of_a_simple_case]` is expected to fail.
