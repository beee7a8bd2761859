# A write that waited across DROP INDEX CONCURRENTLY got 23505 from a plain index

**Found by** an independent tester (a model).

**How it showed.** Five clients on one key got about two such errors for each drop.

**Cause.** The lock's holder had a new plan, which no longer erased the row's entry. The waiter's old plan inserted it again, and any existing entry
counted as a duplicate.

**Fix.** An entry that is not unique names its own row, so an existing one is kept.

**Test.** `test_write_that_outlasts_a_drop_finds_no_duplicate`.
