# A row's identity was only its primary key

**Found by** two independent testers of isolation (models).

**How it showed.** A READ COMMITTED `DELETE` waited for a transaction that deleted its row and inserted a new one under the same key,
and then deleted the new row. A REPEATABLE READ transaction inserted a key that another had deleted after its snapshot. Its index scans
then followed the old row's entry to the new row, so they returned and deleted rows that did not match, and an `UPDATE` committed two
entries for one row. Taking a freed unique value hid an untouched row from that index. A `FOR UPDATE` with over 256 KiB of rows failed
with 40001 if a primary key changed, because only a statement that had sent nothing could run again.

**Cause.** Rows are clustered on the primary key. `lock_latest_row` took whichever row had the key for a later version, and a tree holds
one visible entry for a key, so an own insert hid the snapshot's entry. A move left a marker without the new key, and markers of keys
that shared their first 2,697 bytes were one entry.

**Fix.** `RowTracker` follows a row. A move leaves a marker with the new key, an insert over a tombstone leaves one that ends the old row,
and the oldest marker after the snapshot decides. Long keys are hashed with SHA-256. Statements no longer run again, and cursors follow
moves too. REPEATABLE READ fails with 40001 when it inserts over an entry that its snapshot still sees, in any unique index.
A tester of the fix found that a cursor still looked for its transaction's own writes under the old key; it now follows the row first.

| Option | Why not |
|---|---|
| Search the row's version chain for a tombstone | One command that deletes and inserts leaves none, and each waiter for a hot row would walk every version since its snapshot |
| A row id in each stored row | It changes the data format, and still does not find a moved row |
| A tombstone with a payload | It needs a new WAL record. Instead the command puts the new key and erases it in a second write set, whose undo keeps it until the purge |
| Show both rows at REPEATABLE READ, as PostgreSQL does | A primary key lookup would return two rows, which plans rely on never happening |

**Cost.** One lookup in the marker tree for each row that READ COMMITTED locks, and one more write for an insert over a tombstone that is
not yet purged. Neither was timed. REPEATABLE READ has a 40001 that PostgreSQL lacks. No format changed.

**Tests.** `tests/unit/sql/scripts/row_identity.txt` and `KeyReuseTest`. `ReadCommittedNeverMissesARowWhosePrimaryKeyChanged` expected the
40001 that made the session repeat the statement, and now expects the updated row.
