# A routine read the position from before its restart of a sequence

**Found by** an independent tester (a model).

**How it showed.** After `ALTER SEQUENCE ... RESTART` or `TRUNCATE ... RESTART IDENTITY` in the same routine, `last_value` was the old one. After `CREATE SEQUENCE`, the read failed with 42P01.

**Cause.** The read asks the other pairs for their positions, and they run the routine's DDL only after its step.

**Fix.** The step records the counters that it has created or restarted, and reads those on its own pair alone, as it already did after `setval`. A later `ALTER SEQUENCE` passes that on to its new counter.

**Tests.** `test_routine_reads_the_sequence_that_it_has_changed`. `test_routine_that_keeps_a_position_reads_that_of_another_pair` covers the cases that must still ask.
