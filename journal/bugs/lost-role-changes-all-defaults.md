# A session without a valid role could change the defaults of all roles

**Found by** an independent tester (a model).

**How it showed.** After `options=-c role=missing`, or the end of a membership under `SET ROLE`, any role could run `ALTER ROLE ALL SET`.
`current_user` was any name that it chose.

**Cause.** Such a session has the role id 0, which also stands for all roles, so these defaults counted as its own. The name was assigned before it
was checked.

**Fix.** The defaults of all roles always need an administrator. The name changes only after the check. The other comparisons with the role id give
the id 0 nothing. PostgreSQL refuses such a login; here the session starts, and has no privilege until it selects a valid role.

**Test.** `tests/sql/test_privilege_escalation.py`.
