# A rolled-back RESTART changed the bound of a sequence

**Found by** an independent tester (a model), by reading.

**How it showed.** In a distributed database, a pair returned values up to 40,000, and `ALTER SEQUENCE ... RESTART` was rolled back. After a forced promotion of that pair, `last_value`, and so `pg_dump`, had 4,097.
`TRUNCATE ... RESTART IDENTITY`, and `setval` after an `ALTER SEQUENCE`, did the same. A rolled-back `RESTART 1000000` made the promotion skip to 1,124,999.

**Cause.** [The bound](lost-commits-repeat-sequence-values.md) was a counter with the sequence's id, and counters ignore transactions. The position rolls back only because such DDL allocates new counters for it.

**Fix.** That DDL also allocates a new counter for the bound. An announcement names the counter, and the sender repeats it until the DDL has committed on the receiving pair.

**Rejected without a run.** Never lowering the bound would make a promotion after a restart skip all former values. Saving the old bound under an id that is derived from its counter's could collide with the ids of temporary objects.

**Cost.** One more object id for each such statement, and a new field in the definition, which is absent from earlier data. The fix caused [two regressions](new-bound-counter-misses-announcements.md).

**Test.** `test_rolled_back_restart_keeps_the_bound`.
