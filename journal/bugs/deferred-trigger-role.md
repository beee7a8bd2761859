# A deferred trigger ran as the role at COMMIT

**Found by** an independent tester (a model).

**How it showed.** A `SECURITY DEFINER` function queued a deferred constraint trigger. At the commit it ran under the caller's policies,
missed hidden rows, and let a seat be sold twice. After `RESET ROLE` it had an administrator's privileges.

**Cause.** The stored event had no role.

**Fix.** It has the id and the name of the role that queued it. Under another current role it runs like a definer's function, and so
cannot select a role, as in PostgreSQL 18. Events do not outlast their transaction, so no stored data has the old form.

**Test.** `tests/sql/scripts/deferred_trigger_roles.18.sql`.
