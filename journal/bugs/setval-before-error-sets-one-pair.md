# setval set only its own pair if its block or statement then failed

**Found by** an independent tester (a model).

**How it showed.** After `setval('s', 1000)` in an `EXCEPTION` block that was rolled back, another pair's `nextval` returned 2. A routine that set a sequence back still read the other pairs' `last_value`.

**Cause.** The own counter changes at once, and the others by an operation, which was dropped with the transactional ones.

**Fix.** A rollback of operations keeps the assignments, except those of a counter that it undoes. A step that fails sends them first, and its error waits in the mirrored `DeferredError`. Each pair runs
them before the rows that could fail there. Sending them after the rollback would have needed a second call in the same reply, without the sequence's lock.

**Test.** `tests/distributed/test_setval.py`.
