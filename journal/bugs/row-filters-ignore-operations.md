# Row filters were combined without regard to the operations that their publications publish

**Found by** an independent tester (a model).

**How it showed.** An unfiltered publication of inserts disabled another's filter of updates and deletes.

**Cause.** The writer ORed the operations, and separately all filters.

**Fix.** Each filter keeps the operations of its publication, as in PostgreSQL.

**Test.** `test_each_operation_has_the_filters_of_its_publications`.
