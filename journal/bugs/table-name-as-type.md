# PostgreSQL's dump of a view with a whole-row reference was refused

**Found by** an independent tester of clients and dumps (a model).

**How it showed.** The restore failed with 42704 at `s.*::speeds`.

**Cause.** PostgreSQL prints a whole row in a select list, and a NULL of its type, with a cast to the table's name, which is no type here.

**Fix.** A name that is no type may name a table or a view in a cast. The operand must be NULL or a record with its columns, and stays as it is; anything else
is 0A000. A view stores `record` in place of the name, so it neither depends on the search path nor on a table that it does not read. A NULL beside a row in a CASE gets
`unknown`, which PostgreSQL can restore. At first every NULL did, and a tester of the fix (a model) found that `to_json(NULL::seats)` then made an unreadable view.

**Tests.** `tests/sql/scripts/stored_casts.sql` and `test_definitions_with_rows_floats_and_arrays_of_names`.
