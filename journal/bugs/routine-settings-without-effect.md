# A routine's lock_timeout and READ ONLY had no effect

**Found by** an independent tester (a model).

**How it showed.** A migration that set `lock_timeout` in a `DO` block waited without limit. A routine could write after setting
`transaction_read_only`, and its `client_min_messages` was ignored.

**Cause.** Each was copied when the statement started: into its `LockClient`, into each routine's context, or from the session's settings,
which change only at the end of the step.

**Fix.** One function copies the changed settings after every change and rollback. Each statement of a routine takes READ ONLY from
the step, and that mode ends with the `EXCEPTION` block in which it was set. `work_mem` was already read when needed.

**Test.** `tests/sql/test_routine_settings.py`, and the end of `tests/sql/scripts/plpgsql_values.18.sql`.
