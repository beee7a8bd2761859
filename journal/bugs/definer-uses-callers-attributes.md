# A SECURITY DEFINER routine used its caller's SUPERUSER attribute

**Found by** an independent tester (a model).

**How it showed.** An administrator's wrapper of `SET session_replication_role` failed with 42501, and an ordinary owner's function could change
`log_statement` when an administrator called it.

**Cause.** The session tested the role of the outermost statement.

**Fix.** Settings and signals get the context of the code that asks for them.

**Test.** `tests/sql/scripts/definer_attributes.18.sql`.
