# A snapshot kept a revoked membership or BYPASSRLS

**Found by** an independent tester (a model).

**How it showed.** A REPEATABLE READ transaction read and updated hidden rows after the `REVOKE` had committed.

**Cause.** Policies are bound with the snapshot's roles, and the test for newer policies compared only the table's definition. Writes skipped that
test.

**Fix.** The test compares the policies that apply to the role, and to the owner of views, in the snapshot and in the latest catalog. Reads and
writes both pass it, and get 40001.

**Test.** `tests/sql/test_hidden_rows.py`.
