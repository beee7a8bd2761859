# An administrator's REFRESH or REINDEX ran the owner's functions as SUPERUSER

**Found by** an independent tester (a model).

**How it showed.** A function in a materialized view or an index ran `ALTER ROLE ... SUPERUSER`. A refresh also stored the rows that `FORCE ROW LEVEL
SECURITY` hides from the owner.

**Cause.** Stored expressions ran with the caller's role.

**Fix.** `OwnerRoleScope` selects the owner, and prevents `SET ROLE`, in every index build, refresh, revalidation and `holdfast_check_table`. It only
lowers a role: an ordinary writer that rebuilds an outdated index keeps its own, because it controls `search_path`. PostgreSQL 17 also empties
`search_path` there. That was left out, because it breaks functions that work in the last release.

**Test.** `tests/sql/test_privilege_escalation.py`.

**A regression of this fix.** A second tester showed that an administrator's REFRESH now emptied the administrator's own view over a table with
`FORCE ROW LEVEL SECURITY`. A view now records whether policies applied to its creator; otherwise a refresh ignores them if its caller may.
Binding the query as the caller was rejected, because the planner evaluates the owner's functions. `tests/sql/scripts/definer_attributes.18.sql` has both cases.
