# PL/pgSQL gave other values than PostgreSQL, or refused valid code

**Found by** two independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| `FETCH` of a closed cursor read a later cursor, and reopening got 42P03 | Names were numbered by the count of open cursors | A mirrored counter of the session |
| A `FOR` loop over no rows kept the previous values | Nothing was assigned | It assigns NULL |
| `EXIT` or `CONTINUE` of an outer label left `FOUND` unchanged | The jump skipped the end of the loop | The jump lists the loops that it ends |
| `upper(NEW.name)` ignored `COLLATE "C"` | Every variable had the default collation | Fields and `%TYPE` keep their column's. Other variables get that of the call's arguments, for which the routine is compiled separately |
| `CALL` and `DO` reset `ROW_COUNT` | They counted as queries | They leave it |
| `days := '3'` gave zero for `interval day` | The literal was read without the fields | An assigned literal is input for the target's type |
| `SELECT INTO` from a writing `WITH` got P0003 | A second row was taken for a sign of DML | It tests the command |
| No handler for `query_canceled` ran | The write thread threw its copy of the interrupt, and the worker kept its own | The worker drops a cancel that a call has thrown |
| `%ROWTYPE` and `%TYPE` of a composite type got 42809 | Only tables were looked up | Composite types are too |
| Notices beyond 512 KiB vanished | A step cannot pause for them, and larger replies need fragments | They are mirrored in fragments before the step ends. Beyond 64 MiB, a warning replaces the rest |

**Test.** `tests/sql/scripts/plpgsql_values.18.sql`, and `tests/sql/test_routine_settings.py` for the handler and the notices.
