# A routine read the position from before its restart of a sequence

**Found by** an independent tester (a model).

**How it showed.** After `ALTER SEQUENCE ... RESTART`, `last_value` in the same routine returned the former position. After `CREATE SEQUENCE`, it failed with 42P01.

**Cause.** The read asked the other pairs, which run a step's DDL only after that step.

**Fix.** None yet. The step could record the counters that it has restarted, and read those only on its own pair. A new counter alone does not show a restart: a change of options makes one too.

**Test.** `test_routine_reads_the_sequence_that_it_has_changed`, an expected failure.
