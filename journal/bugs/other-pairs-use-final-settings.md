# Other pairs ran a routine's DDL and row changes with the settings of the statement's end

**Found by** an independent tester (a model).

**How it showed.** In a routine with `SET timezone`, `ALTER ... TYPE timestamptz` converted the other pairs' rows by the session's zone. With `SET session_replication_role = replica`, they ran a cascade that
the first pair skipped, and deleted rows.

**Cause.** Operations are sent after the step, with one copy of the connection's settings.

**Fix.** Before a setting changes, the queued operations get a copy of the present values. Where those differ from the final ones, a `SettingOverrides` precedes the operation. A statement that changes no setting pays nothing.
The literals of a routine's DDL no longer follow the settings of the outer statement's Parse either.

**Test.** `tests/distributed/test_operation_settings.py`.
