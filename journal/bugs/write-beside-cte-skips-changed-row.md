# Beside a writing WITH query, a write skipped a row that a function had changed

**Found by** an independent tester (a model).

**How it showed.** A transfer committed its debit without its credit, with `UPDATE 0`. PostgreSQL fails with 27000.

**Cause.** Each write operator kept the keys that it had written, to tell a repeated row from one that a routine has changed. With a second
writer in the statement it kept none, and attributed every change to that writer.

**Fix.** The operators of a statement share one set of keys, by tree, and one flag for a routine that may write. So a trigger of the
other writer's table or view counts too.

**Cost.** A statement with several writers and such a routine keeps the key of each row that it updates or deletes, within its memory limit.

**Test.** `tests/sql/scripts/routine_writes_beside_ctes.18.sql`.
