# Rollbacks to a savepoint kept undo that `total_memory_limit` did not count

**Found by** an independent tester of histories (a model). It was a regression of [restart-doubles-undo.md](restart-doubles-undo.md).

**How it showed.** Serializable transactions repeated the `DELETE` of a 60 KB row and `ROLLBACK TO SAVEPOINT`. With a limit of 256 MB, each member held 1.78 GB.

**Cause.** A reserved write set stopped counting a discarded undo record at once, but dropped records only beyond 64 KiB of them, and never freed its last chunk.
That slack is small for one large statement. A rollback to a savepoint reserves a write set for each statement, and a cascade has one for each referenced row.

**Fix.** A write set counts its first 64 KiB of discarded records. Counting alone would fail a restarted cascade that needs half of the limit, so a short log whose old rows are
all discarded is also rebuilt with only the records of its inserts.

**Cost.** One copy of those records. Not timed. While a checkpoint reads the logs, the rebuild waits and the records count.

**Test.** `DataAccessTest.FreesOrChargesTheDiscardedUndoOfSmallWriteSets`.
