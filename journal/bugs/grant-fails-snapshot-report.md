# A GRANT on another table failed a serializable report

**Found by** an independent tester (a model).

**How it showed.** A report in its snapshot phase got 40001 after any change of its role.

**Cause.** The plan's catalog entries, which include roles, had to equal those of the snapshot.

**Fix.** Roles may be newer, because the latest always apply.

**Test.** `tests/sql/test_reports_beside_grants.py`.
