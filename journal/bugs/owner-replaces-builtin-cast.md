# The schema owner could replace a cast between built-in types

**Found by** an independent tester (a model).

**How it showed.** After `CREATE CAST (int AS text) WITH FUNCTION`, an administrator's `1::text` ran the owner's function.

**Cause.** `CREATE CAST` checked no ownership of its types, and `LEAKPROOF` no attribute.

**Fix.** Both need an administrator, unless the cast has a user-defined type. A domain counts as its base type, because the cast is stored for that.

**Test.** `tests/sql/test_privilege_escalation.py`.
