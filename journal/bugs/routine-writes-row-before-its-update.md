# A function that deleted the updated row crashed the primary or corrupted an index

**Found by** an independent tester (a model).

**How it showed.** A function in a policy or a CHECK deleted the row that the statement was updating. The update then stored the row without its
unique index entry, or ended the process on an inheritance parent.

**Cause.** The test for a changed row preceded policies, constraints and index expressions, and only volatile functions counted as writers.

**Fix.** `TableWriter` evaluates every expression first, also those for the old index entries, and then tests the row if any routine can run. A
function that is declared immutable counts too, because it can call a volatile one.

**Test.** `tests/sql/scripts/rows_changed_before_their_write.18.sql`.
