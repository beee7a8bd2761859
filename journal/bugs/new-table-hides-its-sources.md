# A new table hid the source of its own definition, and a declared operator a built-in one

**Found by** an independent tester (a model) of routines.

**How it showed.** `CREATE TEMPORARY TABLE t (LIKE t)` created a table without columns. After `CREATE OPERATOR + (int, int)`, `1 + 1` called it.

**Cause.** The new name was registered before `LIKE`, the parents and the column types were resolved. The built-in operator was the last candidate,
wherever `pg_catalog` is in the search path.

**Fix.** Those references are qualified first, if they have the new name. Hiding the new table for the whole statement would have broken a foreign key
to itself. A declared operator with the operand types of the built-in one counts only if its schema comes first.

The test also showed that a foreign key could not reference a key that `LIKE` copies. Foreign keys are now added last.

**Test.** `tests/sql/scripts/hidden_names.18.sql`.
