# An INSERT with a row limit reported success before the other pairs had accepted its rows

**Found by** an independent tester (a model).

**How it showed.** `pg-cursor` read a page of an `INSERT ... RETURNING` and closed the cursor without an error, although a row violated a key on another pair and nothing was stored. The Execute got PortalSuspended, and then an ErrorResponse.

**Cause.** Only CommandComplete waited for the operations of the other pairs.

**Fix.** PortalSuspended waits in the same way, as a mirrored completion with an empty tag.

**Test.** `tests/distributed/test_suspended_portals.py`.
