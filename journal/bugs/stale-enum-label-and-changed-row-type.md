# A renamed enum label was stored again, and DDL on a type broke the tables that use it

**Found by** two independent testers (models) of routines and limits.

**How it showed.** A function that waited for `RENAME VALUE` stored the old label, which no condition found and no dump could load. `ADD ATTRIBUTE`
voided a unique index on `ROW(...)::type`, and `ALTER ATTRIBUTE` made its table unwritable. `DROP DOMAIN ... CASCADE` removed a column of a partition key
expression.

**Cause.** An enum value is its sort key and its label, and the rename rewrites only tables. `check_row_type_change` looked only for columns of the
type. The drop compared only plain partition keys.

**Fix.** The binder wraps each enum parameter, and each field of a record that comes from no row, in a function that finds the current label by the sort
key. Validating at the write was rejected, because `WHERE class = variable` would still have found nothing. A change of a row type's fields is refused
with 0A000 if an index stores that type, and a change of their types also if a constraint, default or index constructs it. The drop uses the test of
`DROP COLUMN`, and takes the table with it.

**Cost.** One binary search for each enum parameter of an execution. PostgreSQL accepts `ADD ATTRIBUTE` under such an index.

**Test.** `tests/sql/scripts/changed_user_types.18.sql`, and `test_function_that_waits_for_a_rename_stores_the_new_label`.
