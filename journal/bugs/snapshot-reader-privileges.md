# A snapshot reader lost its privileges on a replaced view

**Found by** an independent tester of clients (a model).

**Symptom.** After another connection committed `DROP VIEW v; CREATE VIEW v ...; GRANT SELECT ON v TO app`, an open `READ ONLY`
transaction of `app` got 42501, "permission denied for a dropped relation".

**Cause.** Every grant erased the grantee's privileges on dropped relations. The reader binds the old id, and is checked against the latest role.

**Fix.** A grant keeps those entries, unless the role has more than 1,000. Checking the role of the snapshot instead was rejected without
building it: that restores a privilege that was revoked between the snapshot and the `DROP`.

**Limit.** The reader gets 40001 after the grant that exceeds the limit, and after a `REVOKE` of the same privilege on any object. A `REVOKE` on the new view
must also stop the reader of the old one, and nothing links the two ids.

**Cost.** A role has up to 1,000 more entries, and each grant looks them up.

**Test.** `test_snapshot_reader_has_its_last_privileges_on_a_replaced_view` in `tests/sql/test_roles.py`.
