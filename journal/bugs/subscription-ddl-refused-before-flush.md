# CREATE and DROP SUBSCRIPTION failed unless Sync followed at once

**Found by** an independent tester (a model).

**How it showed.** Sent as Execute, Flush and Sync, or as the first statement of a pipeline, they gave 25001.

**Cause.** No rollback undoes the change of a publisher's slot, so the statement must be its whole transaction. Only a directly following Sync counted as proof of that.

**Fix.** As in PostgreSQL, the statement may be the first of an implicit transaction, and commits before its CommandComplete if it changes a slot.

**Tests.** `test_slot_change_commits_before_sync`, and the three tests after it.
