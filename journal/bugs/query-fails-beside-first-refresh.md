# A query of a materialized view failed instead of waiting for its first REFRESH

**Found by** an independent tester (a model).

**How it showed.** While `REFRESH` filled a view that was created `WITH NO DATA`, a READ COMMITTED query got 55000. PostgreSQL's waits.

**Cause.** The binder reports that before the statement has locks. Only errors of classes 22 and 42 made it wait for DDL and bind again.

**Fix.** 55000 does too.

**Test.** `test_query_waits_for_the_first_refresh`.
