# An unread `SKIP LOCKED` query over a `FULL JOIN` crashed the primary

**Found by** the fuzzer of an independent tester (a model).

**How it showed.** A `WITH` query that nothing read, with `FOR UPDATE SKIP LOCKED` over a `FULL JOIN` of distributed tables, ended the primary with SIGSEGV.

**Cause.** The planner refuses such a lock, but never plans an unread query. The splitter made the join's left side a claim, and the search for its quota read the NULL key of an unmatched right row.

**Fix.** Neither side of a `FULL JOIN` is a claim.

**Test.** `test_unread_cte_that_locks_the_nullable_side_of_a_join`.
