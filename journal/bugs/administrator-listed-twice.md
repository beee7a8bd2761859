# A role with the name of the initial administrator was listed twice

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a restore whose `user` option named an existing role, `pg_roles` had that name twice.

**Cause.** The administrator comes from the options and hides a stored role in every look-up, but the listing added both.

**Fix.** The listing hides it too. The stored role stays, and returns when `user` changes.

That fix broke `pg_dump`, as another tester (a model) found: if the hidden role owned the schema, the catalogs still gave its OID as the owner. They now
name the administrator, and `pg_db_role_setting` omits the hidden role's settings, which apply to nobody.

The hidden role's default privileges had [faults of their own](default-privileges-after-rename.md).

**Test.** `test_administrator_hides_a_stored_role_with_its_name` in `tests/fault/test_backup.py`.
