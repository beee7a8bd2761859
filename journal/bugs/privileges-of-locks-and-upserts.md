# Locks and ON CONFLICT needed other privileges than in PostgreSQL

**Found by** an independent tester of limits and guards (a model).

**How it showed.** A role with INSERT alone could probe a unique key with `ON CONFLICT (id)`, and could lock in ACCESS SHARE mode. FOR UPDATE and
LOCK through a view checked its tables instead of the view.

**Cause.** The checks were made where a table is reached, without regard to the view on the way.

**Fix.** A conflict target and ACCESS SHARE need SELECT. A lock through a view needs the privilege on the outermost view only. An existing test had
the old rule for views as its expectation; it now has the rule of PostgreSQL.

**Test.** `test_statement_needs_exactly_its_privileges` and `test_share_lock_needs_select`.
