# A routine's rows and names disagreed with its statements

**Found by** three independent testers (models).

**How it showed.** After a migration had dropped a column, a function stored the price as the seat. There were four ways to get there.

| Trigger | Cause | Fix |
|---|---|---|
| DDL during the call, by any session, or between a procedure's transactions | A compiled routine fixed the layout of each row type, and rows are assigned by position | A call tests its layouts before each plan. A variable or a loop keeps the layouts that it was filled with, and a statement gets a copy that is converted by column number. So does the caller |
| DDL after the caller's snapshot | Declarations used the latest catalog, and statements that of the snapshot | Both use the snapshot's. So does the text of a stored body |
| A migration replaces the body and renames what it reads | The latest body ran with the snapshot's names | A statement of a body that is newer than the snapshot fails with 40001 if anything that it names has changed too |
| Another session's temporary table hides a name in a declaration | The cache of compiled routines compared only the role and the search path | It also compares the temporary schema |

A procedure also keeps the types of its variables across `COMMIT`. It used to resolve them again, and so failed after renaming its own table.

**A first fix was wrong.** It converted all variables and the remaining rows of all loops as soon as a layout changed. An independent tester
(a model) showed that DDL which is rolled back then erased fields, that `ALTER COLUMN TYPE` failed on variables that nothing read, and that a loop
failed on rows that it never reached. A variable now adopts new layouts only if it loses nothing.

**Rejected.** Failing with 40001 when a layout changes would refuse a routine's own `ALTER TABLE`, which PostgreSQL accepts. Running the
snapshot's version of a replaced body would give readers the right answer without an error, but would let a snapshot evade a stricter
trigger or policy function.

**Cost.** A routine with a variable of a row type compares the catalog version once more for each statement. Not measured. A reader can
get 40001 beside such a migration, where it used to get a wrong answer or 42703.

**Test.** `tests/sql/test_routine_row_types.py` and `tests/sql/scripts/changing_row_types.18.sql`.
