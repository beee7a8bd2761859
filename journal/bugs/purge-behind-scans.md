# The purge waited behind scans of whole tables, until every write failed with 53200

**Found by** an independent tester of the storage layer (a model).

**How it showed.** After 40 failed inserts of 5,000 scattered keys, or beside bulk upserts, one-row updates failed with
53200 for over 80 s, although no transaction was open.

**Cause.** Beyond 4,096 records, an insert only widens a key range. The cleanup scanned that range, here the whole table,
for each rollback, and for each purged write set with a tombstone. It had one queue, so the undo of all later commits
stayed in memory meanwhile.

**Fix.** Every tombstone now has an undo record, so a purge scans nothing. The purge, the undo records of rollbacks and
their scans are three tasks. The rollbacks that arrive during a scan share the next one.

Sending a whole rollback with ranges to a queue of its own would be wrong: a later savepoint's undo may restore a version
of an earlier write set, which must still be known as rolled back. So all undo records are applied in one order first.

**Cost.** A command that erases a key that it has inserted in bulk keeps one more record. If a checkpoint of an earlier
release holds such a command, its tombstone stays in the tree, where nobody sees it.

**Tests.** `ScatteredInsertTest.ThePurgeDoesNotWaitForTheScanOfARollback` and `ThePurgeFindsTombstonesWithoutAScan`.
