# A batch without columns added an offset to a null pointer

**Found by** UBSan, in a run of the fault tests. It ended all three nodes of a pair in turn; a plain build was not seen to misbehave.

**Cause.** A count of rows reads no column, so its batch has no values. After a large row it still computed the address of that row's values, to clear none of them.

**Fix.** `clear_row` takes the row's index, and computes an address only for a column.

**Test.** `test_nodes_recover_with_more_undo_in_the_wal_than_free_space` under `scripts/sanitize address`.
