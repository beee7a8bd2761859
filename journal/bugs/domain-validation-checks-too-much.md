# Adding a domain column or constraint tested every domain of the table

**Found by** reading the code.

**How it showed.** If a stored value violated a `NOT VALID` constraint of one domain, `ADD COLUMN` with any other domain failed with 23514. So did `ADD CONSTRAINT`, `VALIDATE CONSTRAINT` and `SET NOT NULL`
on any domain of that table.

**Cause.** Both evaluated all domain checks of the table's write plan.

**Fix.** `ADD COLUMN` tests only the new column. `ALTER DOMAIN` tests only the one constraint, on the columns of that domain and of the domains over it.

**Remaining.** `INSERT` and `UPDATE` test a value that already has its column's domain, which PostgreSQL skips. The check belongs to the table's write plan, which does not know the type of the value's source.
No fix was attempted. `test_known_differences.py` has both cases.

**Test.** `tests/sql/scripts/domain_validation.18.sql`.
