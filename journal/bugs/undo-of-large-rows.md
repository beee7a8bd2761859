# One DELETE of large rows passed both memory limits

**Found by** an independent tester of the storage layer (a model).

**How it showed.** A DELETE of 400 rows of 1 MB held 12 times `transaction_memory_limit` and 3 times
`total_memory_limit`. It succeeded, and other sessions' one-row inserts failed with 53200.

**Cause.** The limits were checked after every 32 KiB of records. The record of a delete holds only the key, while its undo
holds the old row, so up to 1,700 rows of any size passed between two checks.

**Fix.** The old row counts toward the next check, and one of 32 KiB or more is checked before it is copied. The check of
the disk space includes it too.

**Cost.** A row that is larger than `transaction_memory_limit` can no longer be updated or deleted under that limit.

**Test.** `DataAccessTest.TheUndoOfLargeRowsStaysWithinTheMemoryLimit`.
`CountsReservedWritesTowardTheTransactionMemoryLimit` expected 300 kB of undo to pass a limit of 250 kB; it now expects the
refusal one write earlier.
