# The upgrade turned a grant for locking into write access

**Found by** an independent tester (a model).

**How it showed.** 0.2.0 advised granting UPDATE on a view to lock its rows. From 0.3.0 on, that role could change the table.

**Cause.** Views became writable, and the conversion copied the privileges.

**Fix.** A converted view on which a role has INSERT, UPDATE or DELETE stays read-only until `CREATE OR REPLACE VIEW`. Removing the privileges was
rejected, because row locks need UPDATE. A catalog that 0.3.0 has already stored cannot be told from a new one, so the upgrade steps have a query for
it.

**Test.** `tests/compatibility/test_released_view_grants.py`.
