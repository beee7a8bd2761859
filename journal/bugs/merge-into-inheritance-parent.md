# MERGE into an inheritance parent with a trigger crashed the primary

**Found by** an independent tester (a model).

**How it showed.** A `WHEN NOT MATCHED THEN INSERT` ended the process.

**Cause.** The writer decoded the member table from the old row's key, which an insertion lacks.

**Fix.** An insertion always goes to the parent itself. Besides, a failed bounds or type check on a worker thread now gives XX000 instead of ending
the node. The write thread and a commit still abort, because shared state may be half changed there. No known statement reaches that conversion, so
it has no test.

**Test.** `tests/sql/scripts/rows_changed_before_their_write.18.sql`.
