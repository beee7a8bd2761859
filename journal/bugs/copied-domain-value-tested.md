# A write tested a value that already had its column's domain

**Found by** an independent tester (a model).

**How it showed.** After `ALTER DOMAIN ... ADD CHECK ... NOT VALID`, copying an old value failed with 23514, as in `INSERT INTO archive SELECT * FROM tickets` or `SET number = number`.

**Cause.** The writer tests every inserted or assigned column. PostgreSQL tests a value when it casts it to the domain.

**Fix.** `INSERT` and `UPDATE` omit the test of a value that is a table's column of the same domain, also through derived tables and `WITH` queries. As in PostgreSQL, the NULL of an outer join then passes a `NOT NULL` domain.
Trusting every expression whose type has the domain was rejected: some get it without a test, so an invalid value could be stored.

**Remaining.** The test stays for any other expression, such as a variable, a scalar subquery or a view's column. It also stays in `MERGE` and `ON CONFLICT DO UPDATE`, and if the table has a `BEFORE` trigger or a volatile `CHECK`.

**Tests.** `tests/sql/scripts/copied_domain_values.18.sql`. `test_result_matches_postgres[assigned_subquery_of_the_domain]` is expected to fail.
