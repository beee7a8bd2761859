# A REVOKE was incomplete or named the wrong role, and any role could block it

**Found by** an independent tester (a model).

**How it showed.** `REVOKE` kept the memberships that a role had granted, and skipped aggregates. An operator needed no USAGE. `SESSION_USER` named
the current role. `DROP ROLE` left a policy without roles. An open change of one's own password blocked every change of roles.

**Cause.** A membership had no grantor, and the others lacked their checks. All changes of roles shared one lock.

**Fix.** A role has a membership for each grantor, and those to which no chain of `ADMIN OPTION` leads need CASCADE. Stored memberships count as
granted by an administrator. A change of the own password locks only that role, and `store_role` keeps the latest verifier. A statement that changes
that same role still waits. At first it held the shared lock meanwhile, and so blocked the others again; it now waits before it takes that lock.
A tester found that `DROP ROLE` of a group and `CREATE ROLE ... ROLE` did not do so for the members that they change. They now do.

`GRANT`, `REVOKE` and `NOLOGIN` for that role still waited, so an application could delay its own revocation. A password that a role chooses now has its own catalog entry, which overrides the
stored verifier. Only `DROP ROLE` and another change of the password wait for it, as in PostgreSQL. `test_privilege_escalation.py` tests both groups.

**Test.** `tests/sql/scripts/granted_memberships.18.sql` and `tests/sql/test_privilege_escalation.py`.
