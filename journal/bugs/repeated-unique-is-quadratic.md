# A table with 150,000 equal `UNIQUE` constraints aborted the primary

**Found by** an independent tester of the limits (a model).

**How it showed.** `CREATE TABLE` stalled every session for 11 s, until the watchdog ended the node.

**Cause.** Each constraint was compared with all earlier ones, also with those that had been dropped as redundant, and the loop never yielded.

**Fix.** Only the keys that became an index are compared, of which there are at most 256, and the loop checks for interrupts. The statement takes 0.2 s.
I tried 20 other long lists in DDL and queries, of which none stalled another session for over 0.2 s.

**Test.** `test_many_equal_constraints_make_one_index`.
