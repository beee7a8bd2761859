# A role with the name of the initial administrator was listed twice

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a restore whose `user` option named an existing role, `pg_roles` had that name twice.

**Cause.** The administrator comes from the options and hides a stored role in every look-up, but the listing added both.

**Fix.** The listing hides it too. The stored role stays, and returns when `user` changes.

**Test.** `test_administrator_hides_a_stored_role_with_its_name` in `tests/fault/test_backup.py`.
