# A row had another `ctid` through its parent than in its partition

**Found by** an independent tester (a model).

**How it showed.** `DELETE FROM partition WHERE ctid = (SELECT ctid FROM parent WHERE ...)` deleted nothing, with or without a distributed database.

**Cause.** A `ctid` is the row's key, and a parent prefixes that with the member's id.

**Fix.** Every table of a hierarchy adds that prefix. Removing it from the parent's would match PostgreSQL too, but `WHERE ctid IN (SELECT ctid ... LIMIT 3)` would then delete rows of other partitions.

**Test.** `tests/sql/scripts/partitions.18.sql`, and `test_row_has_one_ctid_through_its_partition_and_its_parent`.
