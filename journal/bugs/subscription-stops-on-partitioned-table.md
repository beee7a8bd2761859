# An update of a partitioned table without a key stopped a subscription for good

**Found by** an independent tester (a model).

**How it showed.** Every retry failed with 0A000. A primary key with INCLUDE did the same.

**Cause.** The search cast `ctid` to text, which is not supported, and included columns counted as key columns.

**Fix.** It compares `(tableoid, ctid)`, and reads `indnkeyatts`.

**Test.** `test_partitioned_table_needs_no_key`.
