# A new increment or setval made pairs return sequence values again

**Found by** an independent tester (a model).

**How it showed.** After `ALTER SEQUENCE ... INCREMENT BY 50`, and after `setval(s, nextval(s) + n)`, `nextval` returned values that rows had.

**Cause.** The increment decides which pair owns a value, but each pair continued from its own counter. `setval` moved back the pairs that were ahead.

**Fix.** With the new increment, each pair returns its position, and the first sends the furthest to all, under the statement's locks. `nextval` within that same statement is refused.
A `setval` beyond the session's latest `nextval` and its pair's position moves no pair back. Any other is a reset, as before.

**Test.** `tests/distributed/test_unique_values.py`.
