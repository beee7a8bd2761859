# A forwarded row got a false 23505 from an index that had just been built

**Found by** reading.

**How it showed.** A transaction had released a unique key during `CREATE UNIQUE INDEX CONCURRENTLY`. A later statement forwarded rows of two tables to that pair, and the build committed while the first one waited for a lock.
The second row, which reused the key, failed.

**Cause.** The pair added the transaction's earlier writes to new indexes at the start of the call, before it read the table's definition. Rows that came back to the origin, shard moves and repairs had no such catch-up at all.
No entry was lost, because the commit catches up too.

**Fix.** `open_written_table`, through which all of them pass, catches up after it has read the definition.

**Test.** `test_forwarded_row_reuses_a_key_after_a_build_within_its_statement`.
